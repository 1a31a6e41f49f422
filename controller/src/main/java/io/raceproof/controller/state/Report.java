package io.raceproof.controller.state;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.raceproof.controller.blob.BlobId;
import io.raceproof.protocol.cluster.ReplayInputs;
import io.raceproof.protocol.event.KeyPattern;
import io.raceproof.protocol.finding.Assessment;
import io.raceproof.protocol.finding.Decision;
import io.raceproof.protocol.finding.Diagnosis;
import io.raceproof.protocol.finding.Evidence;
import io.raceproof.protocol.finding.FindingState;
import io.raceproof.protocol.finding.Harm;
import io.raceproof.protocol.finding.OutcomeKey;
import io.raceproof.protocol.finding.ProofPreview;
import io.raceproof.protocol.finding.Reporting;
import io.raceproof.protocol.finding.Severity;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.json.Json;
import io.raceproof.protocol.witness.Witness;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One reproduced outcome on one set of lines and pair of endpoints, however many signatures show
 * it. The reports of a group share a root cause and form one finding. Whether one is shown as
 * confirmed or as an anomaly is not stored, because that depends on the configuration.
 */
@Stored
public final class Report {
  private static final int MAX_CONTESTED_KEYS = 64;

  private static final int MAX_PREVIEW_REPETITION_COUNT = 2;

  private final String id;

  /** One contested key of each key pattern, so that a suppression must cover all of them. */
  private final SortedMap<Long, String> contestedKeys = new TreeMap<>();

  /** The contested keys of all proofs. */
  private final SortedSet<String> provenKeys = new TreeSet<>();

  /** The hash of the lines to change in the builds of the last run, or null if they are unknown. */
  private @Nullable Long linesHash;

  /** The id of the first report of the group; null in that one. */
  private @Nullable String groupId;

  /** In the first report of a group: the root causes that all its proofs share. */
  private @Nullable List<String> sharedCauses;

  private ProofSummary proof;
  private SortedMap<String, Long> buildFingerprints = new TreeMap<>();

  /** Null until a proof has pinned a build. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  private @Nullable PinnedBuilds pins;

  /** The {@link ReplayInputs#sharedLength} of the shown proof. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  private @Nullable Integer sharedLength;

  /** The hash of the lines that the shown proof names. It is null if {@code sharedLength} is. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  private @Nullable Long shownLinesHash;

  /**
   * Whether the shown proof has replaced one without targets, whose outcome id clients may hold.
   */
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  private boolean targetsAdded;

  private Instant firstSeenAt;
  private Instant confirmedAt;
  private long occurrenceCount;
  @JsonIgnore private ReportStatus status = ReportStatus.OPEN;

  /** The settings of the last rerun, if that did not reproduce the harm; otherwise null. */
  private @Nullable Long rerunSettingsFingerprint;

  private ReportEvidence occurrences = new ReportEvidence();

  /** Whether all receivers have accepted a post that covers this. See {@link DeliveryTable}. */
  private boolean announced;

  private long announcementCount;
  private boolean proofLost;

  /** While this has only a {@link ProofPreview}, the job that sent it; otherwise null. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  private @Nullable Long previewJobId;

  /** How often that job has been repeated after an inconclusive verdict. */
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  private int previewRepetitionCount;

  private String rerunNote = "";
  private String lateEvidence = "";

  /** A cache, because each lease needs the hashes of many reports. */
  @JsonIgnore private @Nullable RedundantProofs redundantProofs;

  private record RedundantProofs(ProofSummary proof, long linesHash, List<Long> hashes) {}

  /** The part of the shown proof that stays on the heap. Two blobs hold the rest. */
  public record ProofSummary(
      BlobId candidate,
      BlobId proof,
      Witness witness,
      Diagnosis diagnosis,
      Evidence evidence,
      List<String> services,
      List<String> endpoints,
      Instant provenAt,
      @Nullable Assessment assessment) {
    /** Version 1 has no {@code endpoints}, and versions 1 to 3 have no {@code assessment}. */
    public ProofSummary {
      endpoints = Objects.requireNonNullElse(endpoints, List.of());
    }

    /** A proof without a root cause is grouped by its signature. */
    List<String> listCauses() {
      return diagnosis.rootCauses().isEmpty()
          ? List.of(SignatureTable.getId(witness.signature()))
          : diagnosis.rootCauses().stream().sorted().toList();
    }

    /** A proof without an assessment has a key of its own, which no assessed outcome shares. */
    public OutcomeKey getOutcomeKey() {
      return assessment != null
          ? assessment.outcomeKey()
          : new OutcomeKey(
              "unassessed_" + Json.formatEnum(diagnosis.harm()),
              inferKeyGlob(),
              ReportTable.hashCause(listCauses().toString()),
              endpoints);
    }

    /** Returns the outcome key with the targets that a proof of format 4 has only in its text. */
    public OutcomeKey completeOutcomeKey() {
      return assessment == null ? getOutcomeKey() : ShownTargets.completeKey(assessment, diagnosis);
    }

    /** A key without targets does not stand for one that lacks a target which its text names. */
    private boolean isSameOutcome(ProofSummary other) {
      return getOutcomeKey().isSameOutcome(other.getOutcomeKey())
          && hasShownTargetsOf(other)
          && other.hasShownTargetsOf(this);
    }

    private boolean hasShownTargetsOf(ProofSummary other) {
      List<String> targets = getOutcomeKey().targets();
      return targets.isEmpty() || targets.containsAll(other.completeOutcomeKey().targets());
    }

    /** Whether {@code later} is no worse than this proof of an earlier release, at its place. */
    public boolean isUnassessedFormOf(ProofSummary later) {
      return assessment == null
          && diagnosis.harm() == later.diagnosis.harm()
          && diagnosis.severity().compareTo(later.diagnosis.severity()) >= 0
          && getOutcomeKey().keyPattern().equals(later.inferKeyGlob())
          && (endpoints.equals(later.endpoints)
              || witness.signature().equals(later.witness.signature()));
    }

    private String inferKeyGlob() {
      return KeyPattern.inferGlob(diagnosis.resources().stream().findFirst().orElse(""));
    }

    /** Whether this is a report by default, without a decision. */
    boolean isProven() {
      return Report.isProven(assessment);
    }

    private ProofSummary withAssessment(Assessment replacement) {
      return new ProofSummary(
          candidate,
          proof,
          witness,
          diagnosis,
          evidence,
          services,
          endpoints,
          provenAt,
          replacement);
    }

    public int getStrength() {
      return Reporting.computeStrength(assessment);
    }

    /** Two outcomes are never one variant, because a decision about one would hide the other. */
    boolean isSameVariant(ProofSummary other) {
      // A new declaration or reader may give the same witness a proof, under another outcome key.
      if (assessment != null && witness.equals(other.witness) && !isProven() && other.isProven()) {
        return true;
      }
      return diagnosis.harm() == other.diagnosis.harm()
          && ((assessment == null && other.assessment == null) || isSameOutcome(other))
          && (endpoints.equals(other.endpoints)
              || witness.signature().equals(other.witness.signature()));
    }

    static ProofSummary ofPreview(Job job, StateCommand.PreviewReport command) {
      ProofPreview preview = command.preview();
      return new ProofSummary(
          command.candidate(),
          command.proof(),
          job.witness(),
          preview.diagnosis(),
          preview.evidence(),
          preview.services(),
          preview.endpoints(),
          command.at(),
          preview.assessment());
    }

    static ProofSummary of(Job job, StoredProof proof, Instant at) {
      return new ProofSummary(
          Objects.requireNonNullElse(proof.minimizedCandidate(), job.candidate()),
          proof.id(),
          job.witness(),
          proof.diagnosis(),
          proof.evidence(),
          proof.services(),
          proof.endpoints(),
          at,
          proof.assessment());
    }
  }

  @JsonCreator
  Report(@JsonProperty("id") String id, @JsonProperty("proof") ProofSummary proof) {
    this.id = id;
    this.proof = proof;
    firstSeenAt = proof.provenAt();
    confirmedAt = proof.provenAt();
  }

  public String getId() {
    return id;
  }

  public String getGroupId() {
    return Objects.requireNonNullElse(groupId, id);
  }

  public Severity getSeverity() {
    return proof.diagnosis().severity();
  }

  /** Returns nothing while the race reproduces. Its state then follows from its assessment. */
  public Optional<FindingState> findClosedState() {
    return status.findClosedState();
  }

  public boolean isOpen() {
    return findClosedState().isEmpty();
  }

  /** Whether a replay has shown that the race has no lasting consequence. */
  public boolean isWithdrawn() {
    return findClosedState().equals(Optional.of(FindingState.BENIGN));
  }

  /** Whether this is open, and a report by default without a decision. */
  public boolean isProven() {
    return isOpen() && proof.isProven();
  }

  static boolean isProven(@Nullable Assessment assessment) {
    return Reporting.DEFAULT.deriveState(assessment, Decision.UNDECIDED) == FindingState.CONFIRMED;
  }

  /**
   * Whether a new declaration or reader may raise or withdraw the proof, so that its candidate is
   * kept: it has low severity, or is an anomaly.
   */
  public boolean isRevisable() {
    return isRevisable(proof.diagnosis(), proof.assessment());
  }

  static boolean isRevisable(Diagnosis diagnosis, @Nullable Assessment assessment) {
    return diagnosis.severity() == Severity.LOW || !isProven(assessment);
  }

  public ProofSummary getProof() {
    return proof;
  }

  /** Whether {@code outcomeId} is this report's, with its targets or from before it had them. */
  public boolean hasOutcomeId(String outcomeId) {
    OutcomeKey key = proof.getOutcomeKey();
    return Stream.of(targetsAdded ? key.withoutTargets() : key, proof.completeOutcomeKey())
        .anyMatch(known -> known.getId().equals(outcomeId));
  }

  public List<BlobId> listBlobIds() {
    return Stream.concat(
            Stream.concat(Stream.of(proof), occurrences.findUpheldProof().stream())
                .flatMap(summary -> Stream.of(summary.candidate(), summary.proof())),
            listRechecks().stream().map(pending -> pending.job().candidate()))
        .toList();
  }

  /** Whether {@code other}, a report of another history, stands for the same outcome and lines. */
  boolean isSameVariant(Report other) {
    return proof.isSameVariant(other.proof)
        && (linesHash == null
            || other.linesHash == null
            || linesHash.equals(other.linesHash)
            || !buildFingerprints.equals(other.buildFingerprints));
  }

  /** Returns a copy that is the report {@code newId} of the group {@code newGroupId}. */
  Report copyAs(String newId, String newGroupId) {
    ObjectNode fields = Json.MAPPER.valueToTree(this);
    fields.put("id", newId).put("group_id", newId.equals(newGroupId) ? null : newGroupId);
    return Json.decodeValue(Json.encodeValue(fields), Report.class);
  }

  /** Returns the hashes of proofs that {@link #addProof} would not store. */
  public List<Long> listRedundantProofs() {
    if (!isOpen() || isDisputed() || !hasBundle() || linesHash == null) {
      return List.of();
    }
    if (redundantProofs == null
        || redundantProofs.linesHash != linesHash
        || !redundantProofs.proof.equals(proof)) {
      redundantProofs = new RedundantProofs(proof, linesHash, hashRedundantProofs(linesHash));
    }
    return redundantProofs.hashes;
  }

  private List<Long> hashRedundantProofs(long knownLinesHash) {
    List<Long> hashes = new ArrayList<>();
    int minStrength = proof.assessment() == null ? proof.getStrength() : 0;
    for (int strength = minStrength; strength <= proof.getStrength(); strength++) {
      for (Severity severity : Severity.values()) {
        for (Evidence evidence : Evidence.values()) {
          if (!isStronger(strength, severity, evidence)) {
            hashes.add(hashProof(strength, severity, evidence) + knownLinesHash);
          }
        }
      }
    }
    return List.copyOf(hashes);
  }

  private long hashProof(int strength, Severity severity, Evidence evidence) {
    Diagnosis shown = proof.diagnosis();
    Assessment assessment = proof.assessment();
    return new Diagnosis(shown.harm(), severity, "", List.of(), shown.rootCauses())
            .hashProof(proof.endpoints(), evidence)
        + (assessment == null ? 0 : assessment.hashOutcome(strength));
  }

  /**
   * Returns the one of {@link #listRedundantProofs} that is stored below {@link
   * #getSharedLengthLimit}.
   */
  public Optional<Long> findReplaceableProof() {
    return Optional.ofNullable(linesHash)
        .map(lines -> hashProof(proof.getStrength(), getSeverity(), proof.evidence()) + lines);
  }

  /**
   * An equally strong proof replaces the shown one if its requests are less alike, because a fix
   * for two users also covers a double click. If the lines have moved, they may be equally alike.
   */
  public int getSharedLengthLimit() {
    return sharedLength == null
        ? 0
        : sharedLength + (Objects.equals(shownLinesHash, linesHash) ? 0 : 1);
  }

  private boolean isReplacedBy(ProofSummary added, StateCommand.ConfirmJob command) {
    Integer addedLength = command.inputs() == null ? null : command.inputs().sharedLength();
    return addedLength != null
        && addedLength < getSharedLengthLimit()
        && command.proof().minimizedCandidate() != null
        && hasSameLines(command)
        && added.isProven() == proof.isProven()
        && added.getStrength() == proof.getStrength()
        && added.diagnosis().severity() == getSeverity()
        && added.evidence() == proof.evidence();
  }

  public Collection<String> listContestedKeys() {
    return Stream.concat(contestedKeys.values().stream(), provenKeys.stream()).distinct().toList();
  }

  /** Returns the fingerprints, by service, of the builds on which the schedule last ran. */
  public Map<String, Long> getBuildFingerprints() {
    return Collections.unmodifiableMap(buildFingerprints);
  }

  public PinnedBuilds getPins() {
    return Objects.requireNonNullElse(pins, PinnedBuilds.NONE);
  }

  /** Returns whether the next rerun gets a build that the last one lacked. */
  boolean pinBuilds(@Nullable ReplayInputs inputs) {
    if (inputs == null || getPins().live().containsAll(inputs.pinnedBuilds())) {
      return false;
    }
    pins = getPins().withProven(inputs.pinnedBuilds());
    return true;
  }

  void updatePins(Roster roster) {
    pins = pins == null ? null : pins.withDeployed(roster.listDeployedBuilds());
  }

  /** Whether the last rerun was undecided or benign, under other settings than the given ones. */
  public boolean hasOutdatedSettings(long settingsFingerprint) {
    return (status.isUndecided() || status.isBenign())
        && rerunSettingsFingerprint != null
        && rerunSettingsFingerprint != settingsFingerprint;
  }

  public boolean isAnnounced() {
    return announced;
  }

  public long getAnnouncementCount() {
    return announcementCount;
  }

  /** Whether no controller holds one of the proof's blobs. */
  public boolean isProofLost() {
    return proofLost;
  }

  public boolean isPreview() {
    return previewJobId != null;
  }

  /** Whether this is a preview whose job is still queued or running. */
  public boolean isMinimizing(JobTable jobs) {
    return previewJobId != null && jobs.findJob(previewJobId).isPresent();
  }

  /** Whether its proof can be rerun, which that of a preview can once its job has ended. */
  public boolean canRerun(JobTable jobs) {
    return !proofLost && !isMinimizing(jobs);
  }

  /** Whether its proof can be shown and exported. */
  public boolean hasBundle() {
    return !proofLost && !isPreview();
  }

  /**
   * Makes this inconclusive if it is still the preview of {@code endedJob}, whose verdict
   * contradicts it. The next proof or a rerun reopens it.
   */
  void closePreview(Job endedJob, String reason) {
    if (isOpen() && Objects.equals(previewJobId, endedJob.id())) {
      status = ReportStatus.BENIGN_UNDECIDED;
      rerunNote = "its replay was repeated with another result: " + reason;
    }
  }

  @Nullable Long getPreviewJobId() {
    return previewJobId;
  }

  /** Counts a repetition of {@code failedJob}, unless this is not its preview or has had enough. */
  boolean tryRepeatPreview(Job failedJob) {
    boolean repeats =
        isOpen()
            && Objects.equals(previewJobId, failedJob.id())
            && previewRepetitionCount < MAX_PREVIEW_REPETITION_COUNT;
    previewRepetitionCount += repeats ? 1 : 0;
    return repeats;
  }

  void setPreviewJobId(long jobId) {
    previewJobId = jobId;
  }

  /** Takes the proof of {@code other}, the same variant in another history, if only it has one. */
  void adoptBundle(Report other) {
    if (isOpen()
        && !hasBundle()
        && other.isOpen()
        && other.hasBundle()
        && other.proof.getStrength() >= proof.getStrength()) {
      restoreProof(other.proof);
      previewJobId = null;
    }
  }

  /** The receivers have already accepted {@code other}, the same variant in another history. */
  void adoptAnnouncement(Report other) {
    if (other.announced
        && other.isProven()
        && isProven()
        && announcementCount == 0
        && other.getSeverity().compareTo(getSeverity()) >= 0
        && !isRetracted()) {
      setAnnounced(true, /* upgraded= */ true);
    }
  }

  void markPreview(Job job, StateCommand.PreviewReport command) {
    previewJobId = job.id();
    linesHash = command.preview().linesHash();
    buildFingerprints = new TreeMap<>(command.buildFingerprints());
    proof.diagnosis().resources().stream()
        .findFirst()
        .ifPresent(key -> addContestedKey(job.witness().signature().patternId(), key));
  }

  void setProofLost(boolean lost) {
    proofLost = lost;
  }

  public boolean hasLateEvidence() {
    return !lateEvidence.isEmpty();
  }

  /** Returns why this report is closed or in doubt, as a list of clauses. */
  public List<String> listNotes() {
    return Stream.of(
            rerunNote,
            lateEvidence,
            isOpen() && isDisputed()
                ? "production may have repaired or offset the shown occurrence, and another one is being checked"
                : "",
            isPreview() ? "its values and its bundle follow once a proof is minimized" : "",
            proofLost
                ? "no controller holds its proof any more, so it has no bundle until it is proven again"
                : "")
        .filter(note -> !note.isEmpty())
        .toList();
  }

  /** Is 0 if the occurrences of its signatures were counted for another variant. */
  public long getOccurrenceCount() {
    return occurrenceCount;
  }

  public Instant getFirstSeenAt() {
    return firstSeenAt;
  }

  void joinGroup(Report first) {
    groupId = first.id;
  }

  /** Returns those of {@code causes} that every proof of this report's group has. */
  List<String> intersectCauses(List<String> causes) {
    return Objects.requireNonNullElse(sharedCauses, proof.listCauses()).stream()
        .filter(causes::contains)
        .toList();
  }

  void retainCauses(List<String> causes) {
    sharedCauses = intersectCauses(causes);
  }

  public boolean hasKnownLines() {
    return linesHash != null;
  }

  void setLinesHash(StateCommand.SetLinesHash command) {
    if (linesHash == null && proof.proof().equals(command.proof())) {
      linesHash = command.linesHash();
    }
  }

  boolean hasSameLines(StateCommand.ConfirmJob command) {
    return linesHash != null && linesHash.equals(command.proof().linesHash());
  }

  /** Lines move between builds, so they tell two bugs apart only within the same ones. */
  boolean hasOtherLines(StateCommand.ConfirmJob command) {
    return linesHash != null
        && command.proof().linesHash() != null
        && !hasSameLines(command)
        && hasSameBuilds(command);
  }

  private boolean hasSameBuilds(StateCommand.ConfirmJob command) {
    return command.buildFingerprints().entrySet().stream()
        .allMatch(
            build ->
                buildFingerprints
                    .getOrDefault(build.getKey(), build.getValue())
                    .equals(build.getValue()));
  }

  public Instant getConfirmedAt() {
    return confirmedAt;
  }

  void addOccurrences(long count, Instant seenAt) {
    occurrenceCount += count;
    firstSeenAt = seenAt.isBefore(firstSeenAt) ? seenAt : firstSeenAt;
  }

  /**
   * Adds a proof on the given builds. It becomes the shown one if it reopens the report, or is
   * greater in strength, then in severity, then in evidence. So no proof demotes a report.
   *
   * @param replaces whether the shown occurrence is cleared, so that any proof takes its place
   */
  void addProof(
      ProofSummary added, StateCommand.ConfirmJob command, boolean upgraded, boolean replaces) {
    added.diagnosis().resources().stream()
        .findFirst()
        .ifPresent(key -> addContestedKey(added.witness().signature().patternId(), key));
    if (command.proof().linesHash() != null) {
      added.diagnosis().resources().stream().findFirst().ifPresent(this::addProvenKey);
    }
    if (linesHash == null && hasSameBuilds(command)) {
      linesHash = command.proof().linesHash();
    }
    if (replaces
        || !isOpen()
        || (!hasBundle() && added.getStrength() >= proof.getStrength())
        || (isPreview() && added.witness().equals(proof.witness()))
        || added.equals(proof)
        || addsTargets(added)
        || isReplacedBy(added, command)
        || isStronger(added.getStrength(), added.diagnosis().severity(), added.evidence())) {
      if (!announced && !isProven() && added.isProven()) {
        confirmedAt = added.provenAt();
      }
      if (added.isProven()) {
        occurrences.endWithdrawal();
      }
      announced &= !upgraded || added.diagnosis().severity().compareTo(getSeverity()) <= 0;
      targetsAdded |= lacksTargetsOf(added);
      proof = added;
      proofLost = false;
      previewJobId = null;
      buildFingerprints = new TreeMap<>(command.buildFingerprints());
      linesHash = command.proof().linesHash();
      sharedLength = command.inputs() == null ? null : command.inputs().sharedLength();
      shownLinesHash = sharedLength == null ? null : linesHash;
      lateEvidence = "";
      markReproduced(added.provenAt());
    }
  }

  /** Without targets, the shown proof would stand for the same call to every third party. */
  private boolean addsTargets(ProofSummary added) {
    return lacksTargetsOf(added)
        && added.getStrength() >= proof.getStrength()
        && added.diagnosis().severity().compareTo(getSeverity()) >= 0;
  }

  private boolean lacksTargetsOf(ProofSummary added) {
    return proof.getOutcomeKey().targets().isEmpty() && !added.getOutcomeKey().targets().isEmpty();
  }

  private boolean isStronger(int strength, Severity severity, Evidence evidence) {
    if (strength != proof.getStrength()) {
      return strength > proof.getStrength();
    }
    int severityOrder = severity.compareTo(getSeverity());
    return severityOrder > 0
        || (severityOrder == 0
            && proof.evidence() == Evidence.PREDICTED
            && evidence == Evidence.OBSERVED);
  }

  void mergeReport(Report other) {
    addOccurrences(other.occurrenceCount, other.firstSeenAt);
    other.contestedKeys.forEach(this::addContestedKey);
  }

  void recordRerun(StateCommand.ConfirmJob rerun, boolean hasFormat5) {
    linesHash = rerun.proof().linesHash();
    buildFingerprints = new TreeMap<>(rerun.buildFingerprints());
    pinBuilds(rerun.inputs());
    if (hasFormat5 && isOtherOutcome(rerun.proof().assessment())) {
      status = ReportStatus.BENIGN_UNDECIDED;
      rerunSettingsFingerprint =
          rerun.inputs() == null ? null : rerun.inputs().settingsFingerprint();
      rerunNote =
          "a rerun on the catalog's new build stopped at another outcome, which has no proof: "
              + rerun.proof().diagnosis().summary()
              + Verdict.REMEDY_SEPARATOR
              + "fix that too, or accept its anomaly and run `raceproof retry`";
      return;
    }
    markReproduced(rerun.at());
    if (hasFormat5 && isProven()) {
      occurrences.endWithdrawal();
    }
  }

  /** Whether a rerun has shown neither the proven harm nor, as its search stopped, its absence. */
  private boolean isOtherOutcome(@Nullable Assessment found) {
    Assessment shown = proof.assessment();
    return found != null
        && shown != null
        && !shown.proofs().isEmpty()
        && found.proofs().isEmpty()
        && found.unverifiedProofs().isEmpty()
        && !found.outcomeKey().field().equals(shown.outcomeKey().field());
  }

  void recordRerun(StateCommand.CompleteJob rerun, boolean upgraded) {
    linesHash = null;
    buildFingerprints = new TreeMap<>(rerun.buildFingerprints());
    Verdict verdict = rerun.verdict();
    if (upgraded) {
      rerunSettingsFingerprint =
          rerun.inputs() == null ? null : rerun.inputs().settingsFingerprint();
    }
    if (verdict instanceof Verdict.Inconclusive) {
      status = upgraded ? status.toUndecided() : status;
      rerunNote =
          "a rerun on the catalog's new build could not decide: " + verdict.describeReason();
    } else if (verdict instanceof Verdict.Benign) {
      markBenign(verdict.describeReason());
    } else {
      status = ReportStatus.FIXED;
      rerunNote = "the catalog's new build is free of the harm: " + verdict.describeReason();
    }
  }

  boolean hasKeyPattern(long patternId) {
    return contestedKeys.containsKey(patternId);
  }

  /** See {@link Recurrences}. */
  void markRecurring(String findingId) {
    status = ReportStatus.FIXED_UNDECIDED;
    rerunNote =
        "a rerun found no harm, but production shows a race on the same keys with that build, which finding "
            + findingId
            + " leaves undecided";
  }

  void markBenign(String reason) {
    status = ReportStatus.BENIGN;
    rerunNote = reason;
  }

  ReportEvidence getEvidence() {
    return occurrences;
  }

  /** Returns the first of {@link #listRechecks}, which is the only one that can be queued. */
  public Optional<Recheck> findRecheck() {
    return occurrences.findNextRecheck();
  }

  public List<Recheck> listRechecks() {
    return occurrences.listRechecks();
  }

  /** Whether its rechecks have withdrawn this report, and no later proof has reopened it. */
  @JsonProperty("retracted")
  public boolean isRetracted() {
    return occurrences.getStage() == ReportEvidence.Stage.WITHDRAWN;
  }

  /** Whether the shown occurrence is cleared, and this rests on others that await a recheck. */
  public boolean isDisputed() {
    return occurrences.getStage() == ReportEvidence.Stage.DISPUTED;
  }

  public boolean isDuplicateEffect() {
    return proof.diagnosis().harm() == Harm.DUPLICATE_EFFECT;
  }

  void withdrawAsRepaired(String reason) {
    occurrences.markWithdrawn();
    markBenign("the report was withdrawn: " + reason);
  }

  void withdrawAsOffset(String reason) {
    withdrawAsAnomaly(assessment -> assessment.markOffset(reason));
  }

  /** Keeps the outcome key, because the shown runs remain those of the first replay. */
  void withdrawAsUnproven(Assessment recheck) {
    withdrawAsAnomaly(
        shown ->
            new Assessment(
                recheck.proofs(),
                recheck.unwitnessedReason(),
                recheck.score(),
                recheck.likely(),
                shown.outcomeKey(),
                shown.question()));
  }

  private void withdrawAsAnomaly(UnaryOperator<Assessment> revision) {
    if (proof.assessment() != null) {
      occurrences.markWithdrawn();
      proof = proof.withAssessment(revision.apply(proof.assessment()));
    }
  }

  /** Shows an earlier proof again. Its builds are unknown, so a rerun follows. */
  void restoreProof(ProofSummary upheld) {
    proof = upheld;
    proofLost = false;
    buildFingerprints = new TreeMap<>();
    linesHash = null;
    sharedLength = null;
    shownLinesHash = null;
  }

  boolean restsOn(Witness witness) {
    return isProven() && proof.witness().equals(witness);
  }

  // The fields of formats 1 to 4. They hold the status, and repeat a part of the occurrences for
  // the replicas of an earlier release.

  @JsonProperty("fixed")
  public boolean isFixed() {
    return status.isFixed();
  }

  @JsonProperty("benign")
  boolean isBenign() {
    return status.isBenign();
  }

  @JsonProperty("undecided")
  public boolean hasUndecidedRerun() {
    return status.isUndecided();
  }

  @JsonProperty("fixed")
  void setFixed(boolean fixed) {
    status = ReportStatus.fromFlags(fixed, isBenign(), hasUndecidedRerun());
  }

  @JsonProperty("benign")
  void setBenign(boolean benign) {
    status = ReportStatus.fromFlags(isFixed(), benign, hasUndecidedRerun());
  }

  @JsonProperty("undecided")
  void setUndecided(boolean undecided) {
    status = ReportStatus.fromFlags(isFixed(), isBenign(), undecided);
  }

  @JsonProperty("retracted")
  void setRetracted(boolean retracted) {
    if (retracted) {
      occurrences.markWithdrawn();
    }
  }

  @JsonProperty("recheck")
  @Nullable Recheck getRecheck() {
    return findRecheck().orElse(null);
  }

  @JsonProperty("recheck")
  void setRecheck(@Nullable Recheck recheck) {
    if (recheck != null && findRecheck().isEmpty()) {
      occurrences.addFirst(recheck);
    }
  }

  void markLateEvidence(String description) {
    lateEvidence = "the witness's windows became incomplete afterwards: " + description;
  }

  void setAnnounced(boolean value, boolean upgraded) {
    if (upgraded && value && !announced) {
      announcementCount++;
    }
    announced = value;
  }

  /** Version 2 counted no announcements. */
  void countEarlierAnnouncement() {
    announcementCount = Math.max(announcementCount, announced ? 1 : 0);
  }

  private void markReproduced(Instant at) {
    rerunNote = isFixed() ? "reopened after a fix" : "";
    rerunSettingsFingerprint = null;
    if (!isOpen()) {
      announced = false;
      confirmedAt = at;
    }
    status = ReportStatus.OPEN;
  }

  private void addProvenKey(String key) {
    BoundedKeys.addKey(provenKeys, key, MAX_CONTESTED_KEYS);
  }

  private void addContestedKey(long patternId, String key) {
    if (contestedKeys.size() < MAX_CONTESTED_KEYS) {
      contestedKeys.putIfAbsent(patternId, key);
    }
  }
}
