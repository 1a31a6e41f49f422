package io.raceproof.collector.io;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.raceproof.collector.platform.Scheduler;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The collector's thread: one Netty event loop that runs its sockets and its state machines.
 * Thread-safe.
 */
public final class EventLoopScheduler implements Scheduler, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(EventLoopScheduler.class);
  private static final long STOP_TIMEOUT_SECONDS = 5;

  private final EventLoopGroup group =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("collector"), NioIoHandler.newFactory());
  private final EventLoop eventLoop = group.next();
  private final long startNanos = System.nanoTime();

  EventLoop getEventLoop() {
    return eventLoop;
  }

  @Override
  public long getWallMicros() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  }

  @Override
  public long getMonotonicMicros() {
    return TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - startNanos);
  }

  @Override
  public void scheduleTask(long delayMicros, Runnable task) {
    try {
      if (delayMicros == 0) {
        eventLoop.execute(() -> runTask(task));
      } else {
        var unused = eventLoop.schedule(() -> runTask(task), delayMicros, TimeUnit.MICROSECONDS);
      }
    } catch (RejectedExecutionException e) {
      LOGGER.debug("Dropped a task of a stopped collector", e);
    }
  }

  /** Closes every socket and stops the thread. */
  @Override
  public void close() {
    group.shutdownGracefully(0, STOP_TIMEOUT_SECONDS, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private void runTask(Runnable task) {
    try {
      if (!eventLoop.isShuttingDown()) {
        task.run();
      }
    } catch (RuntimeException | Error e) {
      LOGGER.error("A collector task failed", e);
    }
  }
}
