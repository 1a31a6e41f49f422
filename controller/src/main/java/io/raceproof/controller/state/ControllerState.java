package io.raceproof.controller.state;

import com.fasterxml.jackson.core.JsonGenerator;
import io.raceproof.controller.blob.BlobId;
import io.raceproof.controller.blob.BlobStore;
import io.raceproof.controller.raft.ReplicatedState;
import io.raceproof.protocol.json.Json;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Everything that the controllers replicate. It changes only through {@link StateCommand}s, reads
 * no clock and iterates in insertion or key order, so equal logs give byte-identical snapshots.
 *
 * <p>A snapshot is a version byte, a length and a JSON document. From version 4 on, the length is
 * {@link #STREAMED_LENGTH}. Candidates and proofs are blobs outside the state, which holds their
 * ids.
 *
 * <p>Replicas of two releases apply the same log during an upgrade. The state therefore keeps the
 * fields and transitions of its format version until {@link StateCommand.UpgradeFormat}.
 *
 * <p>Callers hold {@link #getLock} while they use any of its parts.
 */
public final class ControllerState implements ReplicatedState {
  public static final byte FORMAT_VERSION = 5;

  /** The format of an empty state, and of every command but an upgrade. */
  static final byte INITIAL_FORMAT_VERSION = 2;

  /** The document ends with the snapshot, so that a long queue needs no copy on the heap. */
  private static final int STREAMED_LENGTH = -1;

  private final ReentrantLock lock = new ReentrantLock(/* fair= */ true);
  private final StateMigration migration;
  private final AtomicBoolean erasureRequested = new AtomicBoolean();
  private volatile Tables tables = Tables.createEmpty();
  private long userCommandCount;
  private volatile int formatVersion = INITIAL_FORMAT_VERSION;

  private record Tables(
      Membership membership,
      Roster roster,
      SignatureTable signatures,
      JobTable jobs,
      ReportTable reports,
      DeletionTable deletions,
      DecisionTable decisions,
      RevisionTable revisions,
      LaterCallTable laterCalls,
      long firstTerm) {
    /** The snapshots of earlier releases lack some of the last four tables. */
    Tables {
      deletions = Objects.requireNonNullElseGet(deletions, DeletionTable::new);
      decisions = Objects.requireNonNullElseGet(decisions, DecisionTable::new);
      revisions = Objects.requireNonNullElseGet(revisions, RevisionTable::new);
      laterCalls = Objects.requireNonNullElseGet(laterCalls, LaterCallTable::new);
    }

    static Tables createEmpty() {
      return new Tables(
          new Membership(),
          new Roster(),
          new SignatureTable(),
          new JobTable(),
          new ReportTable(),
          new DeletionTable(),
          new DecisionTable(),
          new RevisionTable(),
          new LaterCallTable(),
          0);
    }

    Tables withFirstTerm(long term) {
      return new Tables(
          membership,
          roster,
          signatures,
          jobs,
          reports,
          deletions,
          decisions,
          revisions,
          laterCalls,
          term);
    }

    /** The signatures and jobs are most of a large state, so they come last and from copies. */
    void writeJson(JsonGenerator json, Runnable resumeCommands) throws IOException {
      json.writeStartObject();
      json.writePOJOField("membership", membership);
      json.writePOJOField("roster", roster);
      json.writePOJOField("reports", reports);
      json.writePOJOField("deletions", deletions);
      json.writePOJOField("decisions", decisions);
      json.writePOJOField("revisions", revisions);
      json.writePOJOField("later_calls", laterCalls);
      json.writeNumberField("first_term", firstTerm);
      JobTable copiedJobs = jobs.copyTable();
      SignatureTable copiedSignatures = signatures.copyTable();
      resumeCommands.run();
      json.writePOJOField("signatures", copiedSignatures);
      json.writePOJOField("jobs", copiedJobs);
      json.writeEndObject();
    }
  }

  /** {@code localBlobs} receives the blobs that version 1 kept in its commands and snapshots. */
  public ControllerState(BlobStore localBlobs) {
    migration = new StateMigration(localBlobs);
  }

  public ReentrantLock getLock() {
    return lock;
  }

  /** Whether the transitions of {@link #FORMAT_VERSION} apply. Needs no lock. */
  public boolean isUpgraded() {
    return hasFormat(FORMAT_VERSION);
  }

  /** Whether the format is {@code version} or a later one. Needs no lock. */
  public boolean hasFormat(int version) {
    return formatVersion >= version;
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

  public DeletionTable getDeletions() {
    return tables.deletions();
  }

  public DecisionTable getDecisions() {
    return tables.decisions();
  }

  public LaterCallTable getLaterCalls() {
    return tables.laterCalls();
  }

  public RevisionTable getRevisions() {
    return tables.revisions();
  }

  @Override
  public long getFirstTerm() {
    return tables.firstTerm();
  }

  @Override
  public boolean takeErasureRequest() {
    return erasureRequested.getAndSet(false);
  }

  /** Returns every blob that must be kept. Acquires the lock. */
  public Set<BlobId> listBlobIds() {
    List<BlobId> ids = new ArrayList<>();
    runLocked(
        () -> {
          getJobs().listJobs().forEach(job -> ids.add(job.candidate()));
          getSignatures()
              .listHistories()
              .forEach(
                  history ->
                      history
                          .listKeptCandidates()
                          .forEach(kept -> ids.add(kept.job().candidate())));
          getReports().listReports().forEach(report -> ids.addAll(report.listBlobIds()));
        });
    return new HashSet<>(ids);
  }

  public void runLocked(Runnable action) {
    lock.lock();
    try {
      action.run();
    } finally {
      lock.unlock();
    }
  }

  @Override
  public void applyCommand(byte[] bytes) throws IOException {
    byte[] json = Arrays.copyOfRange(bytes, 1, bytes.length);
    StateCommand command =
        Json.decodeValue(
            checkVersion(bytes[0]) == 1 ? migration.upgradeCommand(json) : json,
            StateCommand.class);
    runLocked(() -> applyTransition(StateMigration.omitLaterFields(command, formatVersion)));
  }

  /** Counts the decisions, deletions and merges that this process has applied. Not replicated. */
  public long countUserCommands() {
    return userCommandCount;
  }

  private void applyTransition(StateCommand command) {
    if (command instanceof StateCommand.SaveDecision
        || command instanceof StateCommand.DeleteFinding
        || command instanceof StateCommand.MergeRecord) {
      userCommandCount++;
    }
    ReplayTransitions replays = new ReplayTransitions(this);
    boolean upgraded = hasFormat(3);
    if (command instanceof StateCommand.RegisterNode register) {
      getMembership().registerNode(register.member());
    } else if (command instanceof StateCommand.RemoveNode remove) {
      getMembership().removeNode(remove.nodeId());
    } else if (command instanceof StateCommand.AddCollector add) {
      getMembership().addCollector(add.member(), add.knownEpoch(), add.at(), upgraded);
    } else if (command instanceof StateCommand.ReadmitCollectors readmit) {
      getMembership().readmitCollectors(readmit.members(), readmit.at());
    } else if (command instanceof StateCommand.ExpireCollectors expire) {
      getMembership().expireCollectors(expire.incarnations(), upgraded);
    } else if (command instanceof StateCommand.SetDraining drain) {
      getMembership().setDraining(drain.nodeId(), drain.draining(), upgraded);
    } else if (command instanceof StateCommand.MarkReplaced mark) {
      getMembership().markReplaced(mark.nodeIds(), mark.mapEpoch());
    } else if (command instanceof StateCommand.UpdateRoster update) {
      getRoster().applyUpdate(update);
    } else if (command instanceof StateCommand.SaveCoverage save) {
      getMembership().saveWindowCounts(save.windows());
      getMembership().saveRecentSeconds(save.seconds());
      getRoster().saveProgress(save.emitters(), save.at(), upgraded, hasFormat(5));
      if (upgraded) {
        getJobs().saveShedClassCount(save.shedClassCount());
      }
    } else if (command instanceof StateCommand.AddOccurrences add) {
      add.occurrences().forEach(replays::addOccurrences);
    } else if (command instanceof StateCommand.MarkIncomplete mark) {
      replays.markIncomplete(mark);
    } else if (command instanceof StateCommand.MarkUntested mark) {
      mark.classes().forEach(untested -> getSignatures().markUntested(untested, getJobs()));
    } else if (command instanceof StateCommand.EnqueueCandidate enqueue) {
      replays.enqueueCandidate(enqueue);
    } else if (command instanceof StateCommand.EnqueueReruns enqueue) {
      replays.enqueueReruns(enqueue);
    } else if (command instanceof StateCommand.EnqueueRetries enqueue) {
      replays.enqueueRetries(enqueue);
    } else if (command instanceof StateCommand.CompleteJob complete) {
      replays.completeJob(complete);
    } else if (command instanceof StateCommand.ConfirmJob confirm) {
      replays.confirmJob(confirm);
    } else if (command instanceof StateCommand.PreviewReport preview) {
      replays.previewReport(preview);
    } else if (command instanceof StateCommand.MarkLateEvidence mark) {
      getReports()
          .findReport(mark.reportId())
          .ifPresent(report -> report.markLateEvidence(mark.description()));
    } else if (command instanceof StateCommand.DeleteFinding delete) {
      replays.deleteFinding(delete);
      erasureRequested.set(true);
    } else if (command instanceof StateCommand.MarkAnnounced mark) {
      getReports()
          .findReport(mark.reportId())
          .ifPresent(report -> report.setAnnounced(!mark.cleared(), upgraded));
    } else if (command instanceof StateCommand.ReplaceDelivery replace) {
      if (getReports().findReport(replace.findingId()).isPresent()) {
        getReports().getDeliveries().replaceDelivery(replace);
      }
    } else if (command instanceof StateCommand.DelayPosts delay) {
      getReports().setPostDelay(delay);
    } else if (command instanceof StateCommand.UpdateLostBlobs update) {
      new LostBlobTransition(this, update).applyUpdate();
    } else if (command instanceof StateCommand.SetLinesHash set) {
      getReports().findReport(set.reportId()).ifPresent(report -> report.setLinesHash(set));
    } else if (command instanceof StateCommand.SaveDecision save) {
      getDecisions().saveDecision(save.decision());
    } else if (command instanceof StateCommand.UpdateRechecks update) {
      replays.updateRechecks(update);
    } else if (command instanceof StateCommand.SaveLaterCalls save) {
      getLaterCalls().saveSearch(save);
    } else if (command instanceof StateCommand.SaveLosses save) {
      getLaterCalls().getLosses().saveLosses(save);
    } else if (command instanceof StateCommand.ApplyOnce once) {
      if (getRevisions().getStatus(once.request()) == RevisionTable.Status.UNCHANGED) {
        getRevisions().recordChange(once.request(), once.at());
        once.commands().forEach(this::applyTransition);
      }
    } else if (command instanceof StateCommand.ApplyBatch batch) {
      batch.commands().forEach(this::applyTransition);
    } else if (command instanceof StateCommand.UpgradeFormat upgrade) {
      upgradeFormat(upgrade.version());
      if (getFirstTerm() == 0) {
        tables = tables.withFirstTerm(upgrade.firstTerm());
      }
    } else if (command instanceof StateCommand.MergeRecord merge) {
      new MergeTransitions(this).mergeRecord(merge);
      if (merge instanceof StateCommand.MergeDeletion) {
        erasureRequested.set(true);
      }
    } else {
      throw new IllegalStateException("no transition for " + command.getClass());
    }
  }

  private void upgradeFormat(int version) {
    if (!hasFormat(3)) {
      getSignatures().listHistories().forEach(SignatureHistory::upgradeFormat);
      getReports().listReports().forEach(Report::countEarlierAnnouncement);
    }
    if (!hasFormat(4) && version >= 4) {
      // Earlier releases left questions of intent inconclusive. A replay makes them anomalies.
      getSignatures()
          .listHistories()
          .forEach(history -> history.getKeptCandidates().markUndecidedDue());
    }
    if (!hasFormat(5) && version >= 5) {
      getJobs().listJobs().stream()
          .filter(job -> job.priority() != Priority.RERUN)
          .forEach(getLaterCalls()::addSearchIfSuspicious);
      getReports().listReports().stream()
          .filter(Report::isDuplicateEffect)
          .flatMap(report -> report.findRecheck().stream())
          .forEach(recheck -> getLaterCalls().addSearch(recheck.job()));
    }
    formatVersion = Math.max(formatVersion, version);
  }

  /** Runs without the lock, which heartbeats need. */
  @Override
  public void writeSnapshot(OutputStream stream, Runnable resumeCommands) throws IOException {
    DataOutputStream output = new DataOutputStream(stream);
    output.writeByte(formatVersion);
    if (hasFormat(4)) {
      output.writeInt(STREAMED_LENGTH);
      try (JsonGenerator json = Json.MAPPER.createGenerator((OutputStream) output)) {
        tables.writeJson(json.disable(JsonGenerator.Feature.AUTO_CLOSE_TARGET), resumeCommands);
      }
      return;
    }
    byte[] json = Json.encodeValue(tables);
    output.writeInt(json.length);
    output.write(json);
  }

  @Override
  public void readSnapshot(InputStream stream) throws IOException {
    DataInputStream input = new DataInputStream(stream);
    byte version = checkVersion(input.readByte());
    int length = input.readInt();
    if (length == STREAMED_LENGTH) {
      replaceTables(Json.MAPPER.readValue((InputStream) input, Tables.class), version);
      return;
    }
    byte[] json = input.readNBytes(length);
    Tables decoded =
        Json.decodeValue(
            version == 1 ? migration.upgradeSnapshot(json, input) : json, Tables.class);
    replaceTables(decoded, version);
  }

  @Override
  public void resetState() {
    replaceTables(Tables.createEmpty(), INITIAL_FORMAT_VERSION);
  }

  private void replaceTables(Tables replacement, byte version) {
    runLocked(
        () -> {
          tables = replacement;
          formatVersion = Math.max(INITIAL_FORMAT_VERSION, version);
        });
  }

  private static byte checkVersion(byte version) throws IOException {
    if (version < 1 || version > FORMAT_VERSION) {
      throw new IOException(
          "controller state has format version "
              + version
              + "; this release reads versions 1 to "
              + FORMAT_VERSION);
    }
    return version;
  }
}
