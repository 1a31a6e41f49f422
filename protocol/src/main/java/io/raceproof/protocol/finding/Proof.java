package io.raceproof.protocol.finding;

import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.event.StartupCalls;
import io.raceproof.protocol.witness.ReaderExamples;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A harm that a replay reproduced: the content of a report, and the schedule that a rerun follows.
 *
 * @param explanation null, like {@code certificate}, in a proof that release 0.1.0 stored
 * @param liveServices the processes whose real builds ran, each with the digest of its image, if
 *     any
 * @param borrowedEvents the reads and calls that the replay needed beyond its candidate's traces
 * @param readerExamples the readers that the replay consulted
 * @param redacted false if the runs and texts may hold secrets, as those of earlier releases do
 * @param assessment null in a proof of an earlier release, which is a report
 */
public record Proof(
    Diagnosis diagnosis,
    @Nullable Explanation explanation,
    @Nullable Certificate certificate,
    Evidence evidence,
    List<Actor> actors,
    List<ScheduleStep> schedule,
    Outcome interleaved,
    List<Outcome> references,
    List<Origin> liveServices,
    List<StubbedCall> stubbedCalls,
    List<Event> borrowedEvents,
    List<ReaderExamples> readerExamples,
    boolean redacted,
    @Nullable Assessment assessment) {
  /** The stored form may omit {@code borrowedEvents} and {@code readerExamples}. */
  public Proof {
    borrowedEvents = List.copyOf(Objects.requireNonNullElse(borrowedEvents, List.of()));
    readerExamples = List.copyOf(Objects.requireNonNullElse(readerExamples, List.of()));
  }

  /** Creates a proof that is neither redacted nor assessed yet. */
  public Proof(
      Diagnosis diagnosis,
      @Nullable Explanation explanation,
      @Nullable Certificate certificate,
      Evidence evidence,
      List<Actor> actors,
      List<ScheduleStep> schedule,
      Outcome interleaved,
      List<Outcome> references,
      List<Origin> liveServices,
      List<StubbedCall> stubbedCalls,
      List<Event> borrowedEvents,
      List<ReaderExamples> readerExamples) {
    this(
        diagnosis,
        explanation,
        certificate,
        evidence,
        actors,
        schedule,
        interleaved,
        references,
        liveServices,
        stubbedCalls,
        borrowedEvents,
        readerExamples,
        false,
        null);
  }

  public Proof withAssessment(Assessment facts) {
    return new Proof(
        diagnosis,
        explanation,
        certificate,
        evidence,
        actors,
        schedule,
        interleaved,
        references,
        liveServices,
        stubbedCalls,
        borrowedEvents,
        readerExamples,
        redacted,
        facts);
  }

  public Proof withEvidence(Evidence replacement) {
    return new Proof(
        diagnosis,
        explanation,
        certificate,
        replacement,
        actors,
        schedule,
        interleaved,
        references,
        liveServices,
        stubbedCalls,
        borrowedEvents,
        readerExamples,
        redacted,
        assessment);
  }

  public Proof withLiveServices(List<Origin> replacement) {
    return new Proof(
        diagnosis,
        explanation,
        certificate,
        evidence,
        actors,
        schedule,
        interleaved,
        references,
        replacement,
        stubbedCalls,
        borrowedEvents,
        readerExamples,
        redacted,
        assessment);
  }

  public Proof markRedacted() {
    return new Proof(
        diagnosis,
        explanation,
        certificate,
        evidence,
        actors,
        schedule,
        interleaved,
        references,
        liveServices,
        stubbedCalls,
        borrowedEvents,
        readerExamples,
        true,
        assessment);
  }

  /** Adds what the replay fetched from the collectors. */
  public Proof withFetchedEvidence(List<Event> events, List<ReaderExamples> examples) {
    return replaceEvidence(
        events, Stream.concat(readerExamples.stream(), examples.stream()).distinct().toList());
  }

  /** Returns the recorded start-up calls, one element for each service that started from them. */
  public List<ReaderExamples> listStartupCalls() {
    return readerExamples.stream().filter(Proof::holdsStartupCalls).toList();
  }

  /** Removes the traces of start-up calls. Their keys stay, and show that a rerun needs them. */
  public Proof withoutStartupTraces() {
    return replaceEvidence(
        borrowedEvents,
        readerExamples.stream()
            .map(
                answer ->
                    holdsStartupCalls(answer)
                        ? new ReaderExamples(answer.keys(), List.of())
                        : answer)
            .toList());
  }

  /** Replaces the start-up calls by {@code calls}. */
  public Proof withStartupCalls(List<ReaderExamples> calls) {
    return replaceEvidence(
        borrowedEvents,
        Stream.concat(
                readerExamples.stream().filter(answer -> !holdsStartupCalls(answer)),
                calls.stream())
            .toList());
  }

  private static boolean holdsStartupCalls(ReaderExamples answer) {
    return answer.keys().stream().anyMatch(key -> key.store().equals(StartupCalls.STORE));
  }

  private Proof replaceEvidence(List<Event> events, List<ReaderExamples> examples) {
    return new Proof(
        diagnosis,
        explanation,
        certificate,
        evidence,
        actors,
        schedule,
        interleaved,
        references,
        liveServices,
        stubbedCalls,
        events,
        examples,
        redacted,
        assessment);
  }

  /**
   * Returns the actors' distinct endpoints, each after its service, in alphabetical order. If an
   * actor's own service only forwards its request, the endpoint is that of its first step.
   */
  public List<String> listEndpoints() {
    return IntStream.range(0, actors.size())
        .mapToObj(
            index ->
                findEntryStep(index)
                    .or(
                        () ->
                            streamSteps(index)
                                .min(
                                    Comparator.comparing(
                                        step -> step.mark() == ScheduleStep.Mark.NONE)))
                    .map(step -> formatEndpoint(step.site()))
                    .orElse(actors.get(index).service()))
        .distinct()
        .sorted()
        .toList();
  }

  /**
   * Adds to {@link #listEndpoints} the forwarded ones among the actors' {@code entrySites}, because
   * an owner may judge two callers of one endpoint differently.
   */
  public List<String> listOutcomeEndpoints(List<Site> entrySites) {
    return Stream.concat(
            listEndpoints().stream(),
            IntStream.range(0, actors.size())
                .filter(index -> findEntryStep(index).isEmpty())
                .mapToObj(index -> formatEndpoint(entrySites.get(index))))
        .toList();
  }

  private Optional<ScheduleStep> findEntryStep(int actorIndex) {
    return streamSteps(actorIndex)
        .filter(step -> step.site().service().equals(actors.get(actorIndex).service()))
        .findFirst();
  }

  private Stream<ScheduleStep> streamSteps(int actorIndex) {
    return schedule.stream().filter(step -> step.actorIndex() == actorIndex);
  }

  private static String formatEndpoint(Site site) {
    return site.service() + " " + site.endpoint();
  }

  /** Returns a hash of the set of lines to change, or 0 if the proof names none. */
  public long hashLines() {
    return explanation == null
        ? 0
        : explanation.sites().stream()
            .map(site -> site.service() + " " + site.frames())
            .distinct()
            .mapToLong(Hashing::hashText)
            .sum();
  }

  /** Adds {@link #hashLines} and {@link Assessment#hashOutcome} to {@link Diagnosis#hashProof}. */
  public long hashFinding() {
    return diagnosis.hashProof(listEndpoints(), evidence)
        + hashLines()
        + (assessment == null ? 0 : assessment.hashOutcome(Reporting.computeStrength(assessment)));
  }

  /** Returns the services that ran, starting with those whose steps are part of the harm. */
  public List<String> listServices() {
    return Stream.concat(
            schedule.stream()
                .sorted(Comparator.comparing(step -> step.mark() == ScheduleStep.Mark.NONE))
                .map(step -> step.site().service()),
            liveServices.stream().map(Origin::service))
        .distinct()
        .toList();
  }

  /** Omits the runs and traces that only the checker and a rerun read. */
  public Proof toDisplayForm() {
    return new Proof(
        diagnosis,
        explanation,
        null,
        evidence,
        actors,
        schedule,
        interleaved,
        references,
        liveServices,
        stubbedCalls,
        borrowedEvents,
        List.of(),
        redacted,
        assessment);
  }

  /**
   * Whether a rerun that shows {@code otherDiagnosis} with {@code found} still has this race. A fix
   * may leave an anomaly of its own, such as a count of retries or a refund.
   */
  public boolean isRepeatedBy(Diagnosis otherDiagnosis, Assessment found) {
    return found.likely()
        || !found.proofs().isEmpty()
        || (assessment == null
            ? otherDiagnosis.harm() == diagnosis.harm()
            : (assessment.outcomeKey().hasUntestedRepair()
                        ? found.outcomeKey().withoutUntestedRepair()
                        : found.outcomeKey())
                    .shape()
                    .equals(assessment.outcomeKey().withoutUntestedRepair().shape())
                && found.outcomeKey().field().equals(assessment.outcomeKey().field()));
  }
}
