package io.raceproof.benchmarks.ingest;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.raceproof.benchmarks.traffic.BatchSource;
import io.raceproof.collector.io.DataTls;
import io.raceproof.collector.io.FrameReader;
import io.raceproof.protocol.batch.BatchId;
import io.raceproof.protocol.codec.ByteReader;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.wire.FrameCodec;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One connection that sends its batches on schedule, and resends until each is acknowledged.
 * Confined to its event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class GeneratedEmitter {
  private static final int MAX_IN_FLIGHT_COUNT = 5;
  private static final long RETRY_MILLIS = 500;

  /** A real emitter's timeouts: the longer one applies after a recent refusal. */
  private static final int REPLY_TIMEOUT_MILLIS = 2000;

  private static final int OVERLOAD_TIMEOUT_MILLIS = 6000;
  private static final long OVERLOAD_HOLD_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final LoadRun run;
  private final EventLoop loop;
  private final int index;
  private final BatchSource source;
  private final Origin origin;
  private final TreeSet<Long> unsent = new TreeSet<>();
  private final Set<Long> inFlight = new HashSet<>();
  private @Nullable Channel channel;
  private int failureCount;
  private long waitingSinceNanos;
  private long overloadedUntilNanos = System.nanoTime();
  private boolean acknowledged;

  /** Shrinks on a refusal and grows on an acknowledgement, as a real emitter's window does. */
  private int windowSize = MAX_IN_FLIGHT_COUNT;

  private long acknowledgedEventCount;

  GeneratedEmitter(LoadRun run, EventLoop loop, int index, BatchSource source) {
    this.run = run;
    this.loop = loop;
    this.index = index;
    this.source = source;
    Origin template = source.getOrigin();
    // A second run against one cluster must not look like a retry of the first.
    origin =
        new Origin(
            Hashing.combineHashes(template.emitterId(), run.startMicros),
            template.service(),
            template.instanceId(),
            template.buildDigest());
  }

  void startSending() {
    loop.execute(this::openConnection);
    scheduleBatch(0);
  }

  private void scheduleBatch(long sequence) {
    loop.schedule(
        () -> {
          unsent.add(sequence);
          closeIfTimedOut();
          sendBatches();
          if (!isLast(sequence)) {
            scheduleBatch(sequence + 1);
          }
        },
        -measureAgeMicros(sequence),
        TimeUnit.MICROSECONDS);
    run.unacknowledgedBatchCount.incrementAndGet();
  }

  private void openConnection() {
    InetSocketAddress address = run.target.getAddress(index, failureCount);
    new Bootstrap()
        .group(loop)
        .channel(NioSocketChannel.class)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, REPLY_TIMEOUT_MILLIS)
        .handler(new ReplyReader())
        .connect(address)
        .addListener(
            (ChannelFuture future) -> {
              Channel opened = future.channel();
              opened.closeFuture().addListener(closed -> handleDisconnect());
              if (future.isSuccess()) {
                SslContext tlsContext = run.target.findTlsContext();
                if (tlsContext != null) {
                  opened
                      .pipeline()
                      .addFirst(DataTls.createClientHandler(tlsContext, opened, address));
                }
                ByteBuf hello = opened.alloc().directBuffer();
                run.target.writeHello(hello, origin, run.startMicros);
                opened.writeAndFlush(hello);
                channel = opened;
                waitingSinceNanos = System.nanoTime();
                sendBatches();
              }
            });
  }

  private void closeIfTimedOut() {
    if (channel == null || inFlight.isEmpty()) {
      waitingSinceNanos = System.nanoTime();
    } else if (TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - waitingSinceNanos)
        > (run.target.mustStoreEveryBatch() && System.nanoTime() - overloadedUntilNanos >= 0
            ? REPLY_TIMEOUT_MILLIS
            : OVERLOAD_TIMEOUT_MILLIS)) {
      channel.close();
    }
  }

  private void handleDisconnect() {
    channel = null;
    failureCount++;
    unsent.addAll(inFlight);
    inFlight.clear();
    if (!loop.isShuttingDown()) {
      loop.schedule(this::openConnection, acknowledged ? 0 : RETRY_MILLIS, TimeUnit.MILLISECONDS);
    }
    acknowledged = false;
  }

  private void sendBatches() {
    while (channel != null && !unsent.isEmpty() && inFlight.size() < windowSize) {
      long sequence = unsent.pollFirst();
      inFlight.add(sequence);
      Bytes batch =
          source.createBatch(
              new BatchSource.Stamp(
                  new BatchId(origin.emitterId(), sequence),
                  run.startMicros,
                  acknowledgedEventCount,
                  isLast(sequence)),
              run.getScratch(loop));
      ByteBuf output = channel.alloc().directBuffer(batch.length() + 512);
      run.target.writeBatch(output, index, sequence, batch);
      channel.writeAndFlush(output);
    }
  }

  private boolean isLast(long sequence) {
    return source.getDelayMicros(sequence) >= run.durationMicros;
  }

  private long measureAgeMicros(long sequence) {
    return run.clock.readLocalMicros() - run.startMicros - source.getDelayMicros(sequence);
  }

  private final class ReplyReader extends FrameReader {
    @Override
    protected int getMaxBodyBytes() {
      return FrameCodec.MAX_BODY_BYTES;
    }

    @Override
    protected void handleBody(ByteReader body) {
      waitingSinceNanos = System.nanoTime();
      BatchTarget.Reply reply =
          run.target.readReply(
              Arrays.copyOfRange(
                  body.array(), body.position(), body.position() + body.remaining()));
      if (reply.kind() == BatchTarget.Reply.Kind.OTHER || !inFlight.remove(reply.sequence())) {
        return;
      }
      if (reply.kind() == BatchTarget.Reply.Kind.REFUSED) {
        windowSize = 1;
        overloadedUntilNanos = System.nanoTime() + OVERLOAD_HOLD_NANOS;
        run.refusedBatchCount.increment();
        unsent.add(reply.sequence());
        // After the last batch, no other event would trigger the resend.
        if (inFlight.isEmpty()
            && run.clock.readLocalMicros() >= run.startMicros + run.durationMicros) {
          loop.schedule(GeneratedEmitter.this::sendBatches, RETRY_MILLIS, TimeUnit.MILLISECONDS);
        }
        return;
      }
      acknowledged = true;
      windowSize = Math.min(MAX_IN_FLIGHT_COUNT, windowSize + 1);
      int eventCount = source.releaseBatch(reply.sequence());
      acknowledgedEventCount += eventCount;
      run.acknowledgedEventCount.add(eventCount);
      run.latencyMicros.recordValue(Math.max(0, measureAgeMicros(reply.sequence())));
      run.unacknowledgedBatchCount.decrementAndGet();
      sendBatches();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      if (!(cause instanceof IOException)) {
        run.failure.compareAndSet(null, cause);
      }
      context.close();
    }
  }
}
