package io.raceproof.agent.context;

import io.raceproof.protocol.event.ConsumedValue;
import io.raceproof.redaction.Redactor;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The values that a task has consumed, as a linked list from the {@code latest} back. */
record ConsumedValues(@Nullable ConsumedValues earlier, ConsumedValue latest, int count)
    implements ContentSource {
  /** Values past this count are not recorded; replay derives them. */
  private static final int MAX_COUNT = 512;

  private static final long BYTES_PER_VALUE = 56;
  private static final int UNRESERVED_COUNT = 4;
  private static final int VALUES_PER_RESERVATION = 16;

  /** Returns the bytes to reserve before one more value is appended to {@code values}. */
  static long getNextReservationBytes(@Nullable ConsumedValues values) {
    return values != null && values.count % VALUES_PER_RESERVATION == UNRESERVED_COUNT
        ? VALUES_PER_RESERVATION * BYTES_PER_VALUE
        : 0;
  }

  static ConsumedValues appendValue(@Nullable ConsumedValues values, ConsumedValue value) {
    if (values == null) {
      return new ConsumedValues(null, value, 1);
    }
    return values.count == MAX_COUNT ? values : new ConsumedValues(values, value, values.count + 1);
  }

  @Override
  public EventContent createContent(Redactor redactor) {
    ConsumedValue[] ordered = new ConsumedValue[count];
    for (ConsumedValues node = this; node != null; node = node.earlier) {
      ordered[node.count - 1] = node.latest;
    }
    return EventContent.ofRuntimeRecord(ConsumedValue.encodeAll(Arrays.asList(ordered)));
  }

  @Override
  public long estimateBytes() {
    return count * BYTES_PER_VALUE;
  }
}
