package io.raceproof.replay.host;

import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.image.ImageRequest;
import io.raceproof.protocol.image.UnpackedImage;
import io.raceproof.protocol.witness.ReaderSource;
import io.raceproof.replay.proof.DismissalStore;
import io.raceproof.sandbox.build.ImageSource;
import io.raceproof.sandbox.redeploy.BuildInstaller;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.function.BooleanSupplier;

/** Asks the worker for what a job needs. Any thread may call it while a job runs. */
record WorkerQueries(JsonPipe pipe, BlockingQueue<HostRequest> requests)
    implements ReaderSource, ImageSource, BuildInstaller.FileSource {
  @Override
  public List<Trace> findReaders(List<Resource> keys) {
    var reply = (HostRequest.SupplyReaders) sendQuery(new HostMessage.ReaderQuery(keys));
    if (reply.failure() != null) {
      throw new SandboxException(reply.failure());
    }
    return reply.traces();
  }

  @Override
  public Optional<UnpackedImage> findImage(ImageRequest request) {
    var reply = (HostRequest.SupplyImage) sendQuery(new HostMessage.ImageQuery(request));
    if (reply.failure() != null) {
      throw new SandboxException(reply.failure());
    }
    return Optional.ofNullable(reply.image());
  }

  @Override
  public byte[] readChunk(String path, long offset) {
    var reply = (HostRequest.SupplyChunk) sendQuery(new HostMessage.ChunkQuery(path, offset));
    return Base64.getDecoder().decode(reply.base64());
  }

  /**
   * Returns the worker's store.
   *
   * @param isDamaged whether a process was killed during the job, which any verdict may reflect
   */
  DismissalStore openDismissals(BooleanSupplier isDamaged) {
    return new DismissalStore() {
      @Override
      public Optional<Dismissal> findDismissal(long planHash) {
        var reply =
            (HostRequest.SupplyDismissal) sendQuery(new HostMessage.DismissalQuery(planHash));
        return Optional.ofNullable(reply.dismissal());
      }

      @Override
      public void addDismissal(long planHash, Dismissal dismissal) {
        if (!isDamaged.getAsBoolean()) {
          sendMessage(new HostMessage.NewDismissal(planHash, dismissal));
        }
      }
    };
  }

  void yieldToProofs() {
    var unused = (HostRequest.Resume) sendQuery(new HostMessage.Yield());
  }

  synchronized void sendMessage(HostMessage message) {
    try {
      pipe.writeMessage(message);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private synchronized HostRequest sendQuery(HostMessage query) {
    sendMessage(query);
    try {
      return requests.take();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted while waiting for the worker", e);
    }
  }
}
