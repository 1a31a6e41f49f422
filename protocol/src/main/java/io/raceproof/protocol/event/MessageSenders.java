package io.raceproof.protocol.event;

import io.raceproof.protocol.clock.Baggage;
import io.raceproof.protocol.clock.CausalContext;
import io.raceproof.protocol.clock.StepPath;
import io.raceproof.protocol.codec.ByteReader;
import io.raceproof.protocol.codec.ByteWriter;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.codec.FormatException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Keeps, in the hints of a Kafka or RabbitMQ delivery, the step that the message's baggage names:
 * its publish, or else the call or publish for which an unwatched hop sent it. An HTTP entry that
 * starts a trace although it has a copied context names that context's call. The step follows the
 * broker's own hints, whose decoders ignore further bytes:
 *
 * <pre>broker's hints | trace id (int64) | path | offset of the trace id (int32) | marker (int32)
 * </pre>
 */
public final class MessageSenders {
  private static final int MARKER = 0xff5e4de2;
  private static final int FOOTER_BYTES = 2 * Integer.BYTES;

  private MessageSenders() {}

  /** Returns {@code delivery} with the sender of the context in {@code baggage}, if it has one. */
  public static Operation addSender(Operation delivery, @Nullable String baggage) {
    return addSenderContext(
        delivery, baggage == null ? null : CausalContext.parseHeader(Baggage.findContext(baggage)));
  }

  /** Returns {@code delivery} with the sender that {@code context} names, if there is one. */
  public static Operation addSenderContext(Operation delivery, @Nullable CausalContext context) {
    if (context == null || context.label().path().depth() == 0) {
      return delivery;
    }
    StepPath path = context.label().path();
    Bytes brokerHints = delivery.seedHints();
    ByteWriter hints = new ByteWriter(brokerHints.length() + 32);
    hints.writeRaw(brokerHints.unwrap(), 0, brokerHints.length());
    hints.writeLong(context.traceId());
    (path.getLastStep() == StepPath.DETACHED_STEP ? path.getParent() : path).writeTo(hints);
    hints.writeInt(brokerHints.length());
    hints.writeInt(MARKER);
    return delivery.withContent(delivery.request(), delivery.response(), hints.toBytes());
  }

  public static Optional<EventId> findSender(Event delivery) {
    Operation operation = delivery.operation();
    byte[] hints = RedactionKeyIds.removeId(operation.seedHints()).unwrap();
    if (delivery.kind() != EventKind.ENTRY
        || !(operation.protocol().isBroker() || operation.protocol() == Protocol.HTTP)
        || hints.length < FOOTER_BYTES) {
      return Optional.empty();
    }
    ByteBuffer footer = ByteBuffer.wrap(hints, hints.length - FOOTER_BYTES, FOOTER_BYTES);
    int offset = footer.getInt();
    if (footer.getInt() != MARKER || offset < 0 || offset > hints.length) {
      return Optional.empty();
    }
    try {
      ByteReader reader =
          new ByteReader(Bytes.wrap(Arrays.copyOfRange(hints, offset, hints.length)));
      return Optional.of(new EventId(reader.readLong(), StepPath.readFrom(reader)));
    } catch (FormatException otherFormat) {
      return Optional.empty();
    }
  }
}
