package io.raceproof.benchmarks.ingest;

import io.netty.buffer.ByteBuf;
import io.netty.handler.ssl.SslContext;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Origin;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/** A running system that stores batches sent as length-prefixed frames. Thread-safe. */
interface BatchTarget {
  /** The meaning of one frame from the system. */
  record Reply(Kind kind, long sequence) {
    enum Kind {
      ACKNOWLEDGED,
      REFUSED,
      OTHER
    }
  }

  /** Returns where an emitter connects after {@code failureCount} lost connections. */
  InetSocketAddress getAddress(int emitterIndex, int failureCount);

  default @Nullable SslContext findTlsContext() {
    return null;
  }

  /**
   * Whether a run fails unless every batch is acknowledged. Otherwise it reports the rate reached.
   */
  default boolean mustStoreEveryBatch() {
    return true;
  }

  default void writeHello(ByteBuf output, Origin origin, long startMicros) {}

  void writeBatch(ByteBuf output, int emitterIndex, long sequence, Bytes batch);

  Reply readReply(byte[] body);
}
