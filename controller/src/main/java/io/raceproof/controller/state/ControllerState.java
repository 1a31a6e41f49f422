package io.raceproof.controller.state;

import io.raceproof.controller.raft.ReplicatedState;
import io.raceproof.protocol.json.Json;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * Everything that the controllers replicate. It changes only through {@link StateCommand}s, reads
 * no clock and iterates in insertion or key order, so equal logs give byte-identical snapshots.
 *
 * <p>A snapshot is a version byte, a length-prefixed JSON document, then the {@link BlobStore}.
 *
 * <p>Callers hold this object's monitor while they use any of its parts.
 */
public final class ControllerState implements ReplicatedState {
  static final byte FORMAT_VERSION = 1;

  private final BlobStore blobs;
  private Tables tables = Tables.createEmpty();

  private record Tables(
      Membership membership,
      Roster roster,
      SignatureTable signatures,
      JobTable jobs,
      ReportTable reports) {
    static Tables createEmpty() {
      return new Tables(
          new Membership(), new Roster(), new SignatureTable(), new JobTable(), new ReportTable());
    }
  }

  /** {@code blobDirectory} holds derived data only, and is emptied at each start. */
  public ControllerState(Path blobDirectory) {
    blobs = new BlobStore(blobDirectory);
  }

  public Membership getMembership() {
    return tables.membership();
  }

  public Roster getRoster() {
    return tables.roster();
  }

  public SignatureTable getSignatures() {
    return tables.signatures();
  }

  public JobTable getJobs() {
    return tables.jobs();
  }

  public ReportTable getReports() {
    return tables.reports();
  }

  public BlobStore getBlobs() {
    return blobs;
  }

  @Override
  public synchronized void applyCommand(byte[] bytes) throws IOException {
    checkVersion(bytes[0]);
    StateCommand command =
        Json.decodeValue(Arrays.copyOfRange(bytes, 1, bytes.length), StateCommand.class);
    ReplayTransitions replays = new ReplayTransitions(this);
    if (command instanceof StateCommand.RegisterNode register) {
      getMembership().registerNode(register.member());
    } else if (command instanceof StateCommand.RemoveNode remove) {
      getMembership().removeNode(remove.nodeId());
    } else if (command instanceof StateCommand.AddCollector add) {
      getMembership().addCollector(add.member(), add.knownEpoch(), add.at());
    } else if (command instanceof StateCommand.ExpireCollectors expire) {
      getMembership().expireCollectors(expire.incarnations());
    } else if (command instanceof StateCommand.SetDraining drain) {
      getMembership().setDraining(drain.nodeId(), drain.draining());
    } else if (command instanceof StateCommand.UpdateRoster update) {
      getRoster().applyUpdate(update);
    } else if (command instanceof StateCommand.SaveCoverage save) {
      getMembership().saveWindowCounts(save.windows());
      getRoster().saveProgress(save.emitters(), save.at());
    } else if (command instanceof StateCommand.AddOccurrences add) {
      add.occurrences().forEach(replays::addOccurrences);
    } else if (command instanceof StateCommand.MarkIncomplete mark) {
      replays.markIncomplete(mark);
    } else if (command instanceof StateCommand.EnqueueCandidate enqueue) {
      replays.enqueueCandidate(enqueue);
    } else if (command instanceof StateCommand.EnqueueReruns enqueue) {
      replays.enqueueReruns(enqueue);
    } else if (command instanceof StateCommand.CompleteJob complete) {
      replays.completeJob(complete);
    } else if (command instanceof StateCommand.MarkLateEvidence mark) {
      getReports()
          .findReport(mark.reportId())
          .ifPresent(report -> report.markLateEvidence(mark.description()));
    } else if (command instanceof StateCommand.MarkAnnounced mark) {
      getReports().findReport(mark.reportId()).ifPresent(Report::markAnnounced);
    } else {
      throw new IllegalStateException("no transition for " + command.getClass());
    }
  }

  /** Runs without the monitor, which heartbeats need. No command is applied meanwhile. */
  @Override
  public void writeSnapshot(OutputStream stream) throws IOException {
    DataOutputStream output = new DataOutputStream(stream);
    byte[] json = Json.encodeValue(tables);
    output.writeByte(FORMAT_VERSION);
    output.writeInt(json.length);
    output.write(json);
    blobs.writeTo(output);
  }

  @Override
  public synchronized void readSnapshot(InputStream stream) throws IOException {
    DataInputStream input = new DataInputStream(stream);
    checkVersion(input.readByte());
    tables = Json.decodeValue(input.readNBytes(input.readInt()), Tables.class);
    blobs.readFrom(input);
  }

  @Override
  public synchronized void resetState() throws IOException {
    tables = Tables.createEmpty();
    blobs.deleteAll();
  }

  private static void checkVersion(byte version) throws IOException {
    if (version != FORMAT_VERSION) {
      throw new IOException(
          "controller state has format version "
              + version
              + "; this release reads version "
              + FORMAT_VERSION);
    }
  }
}
