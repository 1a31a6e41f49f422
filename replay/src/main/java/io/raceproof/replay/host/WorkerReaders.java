package io.raceproof.replay.host;

import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.witness.ReaderSource;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.BlockingQueue;

/** Asks the worker for readers. Called on the thread that serves {@code requests}. */
record WorkerReaders(JsonPipe pipe, BlockingQueue<HostRequest> requests) implements ReaderSource {
  @Override
  public List<Trace> findReaders(List<Resource> keys) {
    try {
      pipe.writeMessage(new HostMessage.ReaderQuery(keys));
      var reply = (HostRequest.SupplyReaders) requests.take();
      if (reply.failure() != null) {
        throw new SandboxException(reply.failure());
      }
      return reply.traces();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted while waiting for readers", e);
    }
  }
}
