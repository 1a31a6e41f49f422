package io.raceproof.server.api;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.net.ssl.SSLEngine;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.io.ssl.SslConnection;
import org.eclipse.jetty.io.ssl.SslHandshakeListener;
import org.eclipse.jetty.server.Connector;
import org.eclipse.jetty.server.SslConnectionFactory;
import org.eclipse.jetty.util.ssl.SslContextFactory;

/**
 * Computes a bounded number of TLS handshakes at a time. The operating system shares the CPU by
 * thread, so a burst of them would otherwise stall the established connections, whose callers then
 * open more. A handshake that waits for its turn or for the network holds no thread. Thread-safe.
 */
final class HandshakeQueue extends SslConnectionFactory {
  private final int maxRunningCount;
  private final Deque<Runnable> waitingSteps = new ArrayDeque<>();
  private int runningCount;

  HandshakeQueue(SslContextFactory.Server tls, int maxRunningCount) {
    super(tls, "HTTP/1.1");
    this.maxRunningCount = maxRunningCount;
  }

  @Override
  protected SslConnection newSslConnection(
      Connector connector, EndPoint endPoint, SSLEngine engine) {
    QueuedConnection connection = new QueuedConnection(connector, endPoint, engine);
    connection.addHandshakeListener(connection);
    return connection;
  }

  /** The later steps of a handshake precede new handshakes. */
  private void addStep(Runnable step, boolean first, Executor executor) {
    synchronized (this) {
      if (runningCount == maxRunningCount) {
        if (first) {
          waitingSteps.addLast(step);
        } else {
          waitingSteps.addFirst(step);
        }
        return;
      }
      runningCount++;
    }
    executor.execute(step);
  }

  private void finishStep(Executor executor) {
    Runnable next;
    synchronized (this) {
      next = waitingSteps.poll();
      if (next == null) {
        runningCount--;
        return;
      }
    }
    executor.execute(next);
  }

  private final class QueuedConnection extends SslConnection implements SslHandshakeListener {
    private volatile boolean started;
    private volatile boolean established;

    /** Whether the latest step still counts as running. */
    private volatile AtomicBoolean running = new AtomicBoolean();

    QueuedConnection(Connector connector, EndPoint endPoint, SSLEngine engine) {
      super(
          connector.getByteBufferPool(),
          connector.getExecutor(),
          HandshakeQueue.this.getSslContextFactory(),
          endPoint,
          engine,
          HandshakeQueue.this.isDirectBuffersForEncryption(),
          HandshakeQueue.this.isDirectBuffersForDecryption());
    }

    @Override
    public void onFillable() {
      if (established) {
        super.onFillable();
        return;
      }
      boolean first = !started;
      started = true;
      addStep(this::runStep, first, getExecutor());
    }

    private void runStep() {
      AtomicBoolean step = new AtomicBoolean(true);
      running = step;
      try {
        super.onFillable();
      } finally {
        endStep(step);
      }
    }

    /** The last step goes on to serve the first request, which may take long. */
    @Override
    public void handshakeSucceeded(Event event) {
      established = true;
      endStep(running);
    }

    private void endStep(AtomicBoolean step) {
      if (step.getAndSet(false)) {
        finishStep(getExecutor());
      }
    }
  }
}
