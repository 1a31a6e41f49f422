package io.raceproof.controller.state;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.raceproof.protocol.cluster.ReplayInputs;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.finding.Assessment;
import io.raceproof.protocol.finding.Evidence;
import io.raceproof.protocol.finding.Finding;
import io.raceproof.protocol.finding.FindingState;
import io.raceproof.protocol.finding.Severity;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.witness.Anomaly;
import io.raceproof.protocol.witness.ConflictSummary;
import io.raceproof.protocol.witness.Witness;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What is known of one signature: its classes' verdicts and, once confirmed, its report. */
@Stored
public final class SignatureHistory {
  /** Per anomaly kind, so that ordinary classes cannot displace anomalous ones. */
  static final int MAX_CLASSES = 128;

  private static final long OVERFLOW_CLASS_ID = 0;
  private static final String OVERFLOW_REASON =
      "evicted (the signature has more than "
          + MAX_CLASSES
          + " classes, so the others are only sampled)";
  private static final Duration INCOMPLETE_REFRESH_INTERVAL = Duration.ofSeconds(30);

  private static final int MAX_UNDECIDED_KEY_COUNT = 8;

  private final Identity identity;
  private final List<ClassHistory> classes = new ArrayList<>();
  private long occurrenceCount;
  private String refutedReason = "";
  private final KeptCandidates kept = new KeptCandidates();

  /**
   * This and {@link ClassHistory#inconclusive} stand for verdicts whose candidates are not kept.
   */
  private String inconclusiveReason = "";

  /** Version 2's only mark, which {@link #upgradeFormat} moves to {@link #incompleteClasses}. */
  private StateCommand.@Nullable MarkIncomplete incomplete;

  private final IncompleteClasses incompleteClasses = new IncompleteClasses();

  /** Null instead of empty, and so before format 5. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  private @Nullable UntestedMarks untested;

  private @Nullable String reportId;

  /** The contested keys of inconclusive replays. */
  private final SortedSet<String> undecidedKeys = new TreeSet<>();

  /** {@code inherited} means that replays of an earlier build refuted the same sites. */
  record Identity(String id, ConflictSummary conflict, Instant firstSeenAt, boolean inherited) {}

  @JsonCreator
  SignatureHistory(@JsonProperty("identity") Identity identity) {
    this.identity = identity;
  }

  /** Returns an equal history that shares nothing mutable with this one. */
  SignatureHistory copyHistory() {
    SignatureHistory copy = new SignatureHistory(identity);
    copy.classes.addAll(classes);
    copy.occurrenceCount = occurrenceCount;
    copy.refutedReason = refutedReason;
    kept.copyTo(copy.kept);
    copy.inconclusiveReason = inconclusiveReason;
    copy.incomplete = incomplete;
    incompleteClasses.copyTo(copy.incompleteClasses);
    copy.untested = untested == null ? null : untested.copyMarks();
    copy.reportId = reportId;
    copy.undecidedKeys.addAll(undecidedKeys);
    return copy;
  }

  public String getId() {
    return identity.id();
  }

  public long getEndpointPairId() {
    return identity.conflict().endpointPairId();
  }

  public Optional<Report> findReport(ReportTable reports) {
    return Optional.ofNullable(reportId).flatMap(reports::findReport);
  }

  /**
   * Whether a report of this signature is open. It stands only for the occurrences that were
   * replayed: another one may have another caller, key or harm.
   */
  public boolean isReported(ReportTable reports) {
    return findReport(reports).filter(report -> !report.isWithdrawn()).isPresent();
  }

  /**
   * Whether a proof holds for this signature, and {@code witness} may be the record that it lacks.
   */
  public boolean mayCompleteProof(Witness witness, ReportTable reports) {
    return witness.anomaly() != Anomaly.NONE
        && findReport(reports)
            .filter(Report::isOpen)
            .map(report -> report.getProof().assessment())
            .filter(facts -> !facts.proofs().isEmpty() && !facts.isWitnessed() && !facts.offset())
            .isPresent();
  }

  /** Returns the earliest time of the next replay in the class of {@code witness}. */
  public long getDueMillis(Witness witness, ReportTable reports, boolean idle) {
    ClassHistory.Sampling sampling =
        findReport(reports)
            .filter(report -> !report.isWithdrawn())
            .map(
                report ->
                    report.isOpen() && !report.isProven() && !isOffset(report)
                        ? ClassHistory.Sampling.ANOMALY
                        : ClassHistory.Sampling.REPORT)
            .orElse(ClassHistory.Sampling.CANDIDATE);
    return getClassHistory(witness).getDueMillis(idle, sampling);
  }

  /** Any later occurrence may lack the offset, so each must have its turn before it expires. */
  private static boolean isOffset(Report report) {
    Assessment assessment = report.getProof().assessment();
    return assessment != null && assessment.offset();
  }

  /** Whether version 2, which does not sample reported signatures, drops {@code witness}. */
  public boolean isProven(Witness witness, ReportTable reports) {
    return findReport(reports)
        .filter(report -> !report.isWithdrawn())
        .filter(
            report ->
                (report.getProof().evidence() == Evidence.OBSERVED
                        && report.getSeverity() == Severity.HIGH)
                    || witness.anomaly() == Anomaly.NONE
                    || !getClassHistory(witness).isUntested())
        .isPresent();
  }

  /** Returns the sites of the conflicting accesses, as far as any candidate's traces held them. */
  public List<Site> listSites() {
    List<Site> sites = identity.conflict().sites();
    return listIncompleteMarks().stream()
        .map(mark -> mark.conflict().sites())
        .filter(markSites -> markSites.size() > sites.size())
        .findFirst()
        .orElse(sites);
  }

  public List<KeptCandidate> listKeptCandidates() {
    return kept.listAll();
  }

  /** Returns the first occurrence's contested key, and those of the inconclusive replays. */
  public List<String> listContestedKeys() {
    return Stream.concat(identity.conflict().resources().stream().limit(1), undecidedKeys.stream())
        .distinct()
        .toList();
  }

  KeptCandidates getKeptCandidates() {
    return kept;
  }

  public int countTestedClasses() {
    return classes.size();
  }

  /** Omits the classes that have only {@code Ordered} verdicts. */
  public long countReplayedClasses() {
    return classes.stream().filter(history -> history.replayCount() > 0).count();
  }

  /** Returns the history of the witness's class. Classes past the cap share one history. */
  public ClassHistory getClassHistory(Witness witness) {
    WitnessClass exact = WitnessClass.of(witness);
    return findClass(exact)
        .orElseGet(
            () -> {
              boolean full =
                  classes.stream()
                          .filter(history -> history.witnessClass().anomaly() == witness.anomaly())
                          .count()
                      >= MAX_CLASSES;
              WitnessClass effective =
                  full ? new WitnessClass(OVERFLOW_CLASS_ID, witness.anomaly()) : exact;
              return findClass(effective).orElse(ClassHistory.createUntested(effective));
            });
  }

  /** Returns the priority of {@code witness}, given whether its class is already in the queue. */
  public Priority getPriority(Witness witness, boolean classQueued, boolean reported) {
    ClassHistory history = getClassHistory(witness);
    boolean first = history.isUntested() && !classQueued;
    if (reported && !first) {
      return Priority.RESAMPLE;
    }
    if (history.witnessClass().isAnomalous() && !history.isUsuallyOrdered()) {
      return first ? Priority.NEW_ANOMALY : Priority.REPEATED_ANOMALY;
    }
    return first && !identity.inherited() ? Priority.NEW_CLASS : Priority.RESAMPLE;
  }

  /** Whether the first verdicts on the witness's class have decided nothing. */
  public boolean needsAnotherWitness(Witness witness) {
    ClassHistory history = getClassHistory(witness);
    return history.isUntested()
        ? history.orderedCount() > 0
        : history.replayCount() == 1
            && kept.listAll().stream()
                .filter(candidate -> candidate.state() == FindingState.INCONCLUSIVE)
                .anyMatch(
                    candidate -> candidate.job().witnessClass().equals(history.witnessClass()));
  }

  /** Whether the incomplete {@code witness} would add to what the finding shows. */
  public boolean shouldShowIncomplete(Witness witness, Instant now) {
    return getClassHistory(witness).replayCount() == 0
        && listIncompleteMarks().stream()
            .allMatch(
                mark ->
                    witness.anomaly().compareTo(mark.witness().anomaly()) < 0
                        || (witness.endMicros() > mark.witness().endMicros()
                            && now.isAfter(mark.at().plus(INCOMPLETE_REFRESH_INTERVAL))));
  }

  /** Whether version 3 has neither a replay nor an incomplete mark of the witness's class. */
  public boolean isUnknownClass(Witness witness) {
    return getClassHistory(witness).replayCount() == 0 && !incompleteClasses.containsClass(witness);
  }

  /** Returns the state of a signature without a report. {@code jobs} are its queued jobs. */
  public FindingState deriveState(List<Job> jobs) {
    for (Job job : jobs) {
      if (findClass(job.witnessClass()).isEmpty() || kept.containsWitness(job.witness())) {
        return FindingState.PENDING;
      }
    }
    if (kept.findFirst(FindingState.INCONCLUSIVE).isPresent()
        || classes.stream().anyMatch(ClassHistory::inconclusive)) {
      return FindingState.INCONCLUSIVE;
    }
    if (!listIncompleteMarks().isEmpty() || hasOverflowClass() || untested != null) {
      return FindingState.INCOMPLETE;
    }
    return kept.findFirst(FindingState.BENIGN).isPresent()
        ? FindingState.BENIGN
        : FindingState.REFUTED;
  }

  /** Returns the finding of a signature without a report. {@code jobs} are its queued jobs. */
  public Finding toFinding(List<Job> jobs) {
    FindingState state = deriveState(jobs);
    Optional<StateCommand.MarkIncomplete> mark =
        listIncompleteMarks().stream()
            .filter(unused -> state == FindingState.INCOMPLETE)
            .findFirst();
    ConflictSummary conflict =
        mark.map(StateCommand.MarkIncomplete::conflict).orElse(identity.conflict());
    String reason =
        switch (state) {
          case PENDING -> "waiting for a replay";
          case INCOMPLETE ->
              mark.map(StateCommand.MarkIncomplete::reason)
                  .orElse(
                      untested == null || hasOverflowClass()
                          ? OVERFLOW_REASON
                          : untested.describeClasses());
          case INCONCLUSIVE, BENIGN ->
              kept.findFirst(state).map(KeptCandidate::reason).orElse(inconclusiveReason);
          default -> refutedReason;
        };
    return new Finding(
        identity.id(),
        state,
        reason,
        null,
        null,
        null,
        conflict.summary(),
        state == FindingState.INCONCLUSIVE
            ? Stream.concat(conflict.resources().stream(), undecidedKeys.stream())
                .distinct()
                .toList()
            : conflict.resources(),
        conflict.services(),
        List.of(),
        Math.max(1, occurrenceCount),
        identity.firstSeenAt(),
        null);
  }

  Identity getIdentity() {
    return identity;
  }

  boolean hasReplayAfter(Instant time) {
    return classes.stream().anyMatch(history -> history.lastReplayMillis() > time.toEpochMilli());
  }

  /** Whether this is a finding in the state {@code INCONCLUSIVE} or {@code INCOMPLETE}. */
  boolean isUndecided() {
    return reportId == null && (!isRefuted() || hasOverflowClass());
  }

  boolean isRefuted() {
    return reportId == null
        && !classes.isEmpty()
        && incompleteClasses.listMarks().isEmpty()
        && untested == null
        && kept.findFirst(FindingState.INCONCLUSIVE).isEmpty()
        && classes.stream().noneMatch(ClassHistory::inconclusive);
  }

  void addOccurrences(long count) {
    occurrenceCount += count;
  }

  /** Makes the class of {@code job} untested again. */
  void forgetCandidate(Job job) {
    kept.removeWitness(job.witness());
    classes.remove(getClassHistory(job.witness()));
  }

  void upgradeFormat() {
    if (incomplete != null) {
      incompleteClasses.addMark(incomplete);
      incomplete = null;
    }
  }

  void markIncomplete(StateCommand.MarkIncomplete mark, boolean upgraded) {
    if (upgraded) {
      incompleteClasses.addMark(mark);
    } else if (incomplete == null || !mark.conflict().resources().isEmpty()) {
      incomplete = mark;
    }
  }

  @Nullable UntestedMarks getUntestedMarks() {
    return untested;
  }

  void setUntestedMarks(@Nullable UntestedMarks marks) {
    untested = marks;
  }

  boolean hasVerdict(WitnessClass witnessClass) {
    return findClass(witnessClass).filter(history -> !history.isUntested()).isPresent();
  }

  private void clearUntested(Job job) {
    if (untested != null) {
      untested.removeClass(WitnessClass.of(job.witness()));
      untested = untested.isEmpty() ? null : untested;
    }
  }

  /** Keeps the verdict on a candidate that others have displaced, until its class is replayed. */
  private void recordDisplaced(KeptCandidate displaced) {
    if (displaced.state() == FindingState.INCONCLUSIVE) {
      inconclusiveReason = displaced.reason();
      classes.replaceAll(
          history ->
              history.witnessClass().equals(displaced.job().witnessClass())
                  ? history.markInconclusive()
                  : history);
    }
  }

  /** Records that {@code witness} is complete, which in version 2 clears its whole class. */
  void clearIncomplete(Witness witness) {
    incompleteClasses.removeOccurrence(witness);
    if (incomplete != null
        && (incomplete.witness().isUnpaired()
            || WitnessClass.of(incomplete.witness()).equals(WitnessClass.of(witness)))) {
      incomplete = null;
    }
  }

  /**
   * Keeps the candidate of {@code shownWitness}, whose key a declaration may treat otherwise.
   * {@code doubt} is the {@link KeptCandidate#reason}.
   */
  void recordProof(
      Job job, StateCommand.ConfirmJob command, @Nullable Witness shownWitness, String doubt) {
    ClassHistory history = getClassHistory(job.witness());
    classes.remove(history);
    classes.add(history.withReplay(command.at().toEpochMilli(), /* undecided= */ false));
    incompleteClasses.removeTestedClass(job.witness());
    clearUntested(job);
    kept.retainProof(command.proof().isRevisable() ? shownWitness : null);
    if (command.inputs() != null && command.proof().isRevisable()) {
      kept.addCandidate(
          new KeptCandidate(
              job,
              FindingState.CONFIRMED,
              doubt,
              "",
              command.buildFingerprints(),
              command.inputs(),
              KeptCandidate.Stage.FIRST_VERDICT),
          /* prefersUndecided= */ false);
    }
  }

  /** A rerun stores no proof, so one that finds a stronger one makes a retry due. */
  void keepRerunCandidate(Job rerun, StateCommand.ConfirmJob command) {
    kept.addCandidate(
        new KeptCandidate(
            rerun.withGroupId(getId()),
            FindingState.CONFIRMED,
            "",
            "",
            command.buildFingerprints(),
            Objects.requireNonNull(command.inputs()),
            command.proof().isRevisable()
                ? KeptCandidate.Stage.FIRST_VERDICT
                : KeptCandidate.Stage.RETRY_DUE),
        /* prefersUndecided= */ false);
  }

  void recordVerdict(
      Job job, StateCommand.CompleteJob command, boolean upgraded, boolean hasFormat5) {
    Verdict verdict = command.verdict();
    ReplayInputs inputs = command.inputs();
    ClassHistory history = getClassHistory(job.witness());
    classes.remove(history);
    long atMillis = command.at().toEpochMilli();
    classes.add(
        verdict instanceof Verdict.Ordered
            ? history.withOrderedVerdict(atMillis)
            : history.withReplay(
                atMillis, inputs == null && verdict instanceof Verdict.Inconclusive));
    if (!getClassHistory(job.witness()).isUntested()) {
      incompleteClasses.removeTestedClass(job.witness());
    }
    clearUntested(job);
    if (verdict instanceof Verdict.Ordered) {
      kept.removeWitness(job.witness());
    } else if (verdict instanceof Verdict.Refuted) {
      kept.recordRefutation(job);
    } else if (inputs == null) {
      inconclusiveReason = verdict.describeReason();
    } else {
      List<KeptCandidate> displaced =
          kept.addCandidate(
              new KeptCandidate(
                  job,
                  verdict instanceof Verdict.Benign
                      ? FindingState.BENIGN
                      : FindingState.INCONCLUSIVE,
                  verdict.describeReason(),
                  verdict instanceof Verdict.Inconclusive undecided ? undecided.remedy() : "",
                  command.buildFingerprints(),
                  inputs,
                  KeptCandidate.Stage.FIRST_VERDICT),
              /* prefersUndecided= */ upgraded);
      if (hasFormat5) {
        displaced.forEach(this::recordDisplaced);
      }
    }
    if (kept.findFirst(FindingState.INCONCLUSIVE).isEmpty()) {
      undecidedKeys.clear();
    } else if (verdict instanceof Verdict.Inconclusive && job.contestedKey() != null) {
      BoundedKeys.addKey(undecidedKeys, job.contestedKey(), MAX_UNDECIDED_KEY_COUNT);
    }
    if (verdict instanceof Verdict.Refuted
        || (verdict instanceof Verdict.Ordered && refutedReason.isEmpty())) {
      refutedReason = verdict.describeReason();
    }
  }

  /** Hands this signature's past and future occurrences to {@code report}. */
  void attachReport(Report report) {
    reportId = report.getId();
    report.addOccurrences(occurrenceCount, identity.firstSeenAt());
    occurrenceCount = 0;
  }

  private List<StateCommand.MarkIncomplete> listIncompleteMarks() {
    return incomplete == null ? incompleteClasses.listMarks() : List.of(incomplete);
  }

  private boolean hasOverflowClass() {
    return classes.size() > MAX_CLASSES
        && classes.stream()
            .anyMatch(history -> history.witnessClass().classId() == OVERFLOW_CLASS_ID);
  }

  private Optional<ClassHistory> findClass(WitnessClass witnessClass) {
    for (ClassHistory history : classes) {
      if (history.witnessClass().equals(witnessClass)) {
        return Optional.of(history);
      }
    }
    return Optional.empty();
  }
}
