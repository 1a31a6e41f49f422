package io.raceproof.agent.hook.kafka;

import io.raceproof.agent.context.Command;
import io.raceproof.protocol.clock.Baggage;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.stores.kafka.model.KafkaRecord;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.jspecify.annotations.Nullable;

/** Reads and writes the causal context in the {@code baggage} header of a record. */
final class BaggageHeaders {
  /** A larger record may be near the size limit of its producer or topic. */
  private static final int MAX_RECORD_BYTES = 64 << 10;

  /** Upper bounds for the framing of a batch with one record, and of each header. */
  private static final int BATCH_FRAME_BYTES = 128;

  private static final int HEADER_FRAME_BYTES = 10;

  private BaggageHeaders() {}

  /** Whether {@code headers} and the record's framing take at most {@code freeBytes}. */
  static boolean fitsRecord(Header[] headers, long freeBytes) {
    long sizeBytes = BATCH_FRAME_BYTES;
    for (Header header : headers) {
      sizeBytes +=
          HEADER_FRAME_BYTES
              + header.key().getBytes(StandardCharsets.UTF_8).length
              + (header.value() == null ? 0 : header.value().length);
    }
    return sizeBytes <= freeBytes;
  }

  /**
   * Returns the {@code headers} of the record of {@code publish} with its context. A record that
   * gets none loses the one that a tracing library has copied from a request.
   */
  static Header[] writeContext(Header[] headers, @Nullable Publish publish) {
    List<Header> result = new ArrayList<>(Arrays.asList(headers));
    // The last header of a name counts.
    int index = headers.length - 1;
    while (index >= 0 && !Baggage.HEADER_NAME.equals(headers[index].key())) {
      index--;
    }
    byte[] value = index < 0 ? null : headers[index].value();
    String baggage = value == null ? null : decodeValue(value);
    Command command =
        publish == null || Records.estimateBytes(publish.getRecord()) > MAX_RECORD_BYTES
            ? null
            : publish.getCommand();
    String replacement =
        command == null ? Baggage.removeContext(baggage) : command.formatBaggage(baggage);
    if (Objects.equals(baggage, replacement)) {
      return headers;
    }
    if (index >= 0) {
      result.remove(index);
    }
    if (replacement != null) {
      result.add(new RecordHeader(Baggage.HEADER_NAME, encodeValue(replacement)));
    }
    return result.toArray(Header[]::new);
  }

  static @Nullable String findBaggage(KafkaRecord record) {
    for (int index = record.headers().size() - 1; index >= 0; index--) {
      KafkaRecord.Header header = record.headers().get(index);
      if (header.value() != null && header.name().equals(Baggage.HEADER_NAME)) {
        return decodeValue(header.value().unwrap());
      }
    }
    return null;
  }

  /** Returns {@code header} as it is recorded, or null if it held only a context. */
  static KafkaRecord.@Nullable Header removeContext(KafkaRecord.Header header) {
    Bytes value = header.value();
    if (value == null || !header.name().equals(Baggage.HEADER_NAME)) {
      return header;
    }
    String others = Baggage.removeContext(decodeValue(value.unwrap()));
    return others == null
        ? null
        : new KafkaRecord.Header(header.name(), Bytes.wrap(encodeValue(others)));
  }

  /** This charset keeps every byte of the other members. */
  private static String decodeValue(byte[] value) {
    return new String(value, StandardCharsets.ISO_8859_1);
  }

  private static byte[] encodeValue(String value) {
    return value.getBytes(StandardCharsets.ISO_8859_1);
  }
}
