package io.raceproof.replay.worker;

import io.raceproof.protocol.cluster.LaterCalls;
import io.raceproof.protocol.cluster.MissingEvents;
import io.raceproof.protocol.cluster.OperationSource;
import io.raceproof.protocol.cluster.ReplayQueue;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.finding.Assessment;
import io.raceproof.protocol.finding.Certificate;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.replay.plan.Events;
import io.raceproof.replay.worker.RacedKey.Write;
import io.raceproof.stores.api.StoreDrivers;
import java.io.IOException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Tests whether production has undone a proof's harm by a later write of its key, from a request or
 * consumer that no replay connects with the race.
 *
 * @param known the results of earlier searches
 */
record RepairingWrites(
    OperationSource operations,
    ReplayQueue leader,
    CollectorReaders examples,
    List<LaterCalls> known,
    Candidate candidate) {
  static final String GAP_REASON =
      " may have repaired the key, and the collectors no longer hold the writes of that time, or hold too many to search; the next occurrence will show it";

  static final String LOSS_REASON =
      " may have repaired the key, and the collectors have not received all of that service's events of that time; the next occurrence will show it";

  /** For work that may follow the race by itself. It is below the logs' retention. */
  private static final Duration AUTOMATIC_TIMEOUT = Duration.ofSeconds(60);

  /** For a request that the race's caller may send after its reply. */
  private static final Duration CALLER_TIMEOUT = Duration.ofSeconds(5);

  /** Lets a write's batch arrive, and the collectors store the example of a new writer. */
  private static final Duration DELIVERY_DELAY = Duration.ofSeconds(4);

  /** It doubles with each repetition of the test, so the last one follows the longest timeout. */
  private static final Duration FIRST_INTERVAL = Duration.ofSeconds(5);

  /** Five reach the longest timeout, and the others wait for a writer's delayed batches. */
  private static final int MAX_REPETITION_COUNT = 9;

  private static final Duration BATCH_POLL_INTERVAL = Duration.ofSeconds(5);

  /**
   * The verdict by what production has written so far.
   *
   * @param delay unless zero, a repair may still follow, and the test must be repeated after it
   */
  record Result(Verdict verdict, Duration delay) {}

  /** Repeats the test that gave {@code first} until no further repair is awaited. */
  Verdict awaitVerdict(Result first, SchemaChanges.Sleeper sleeper)
      throws IOException, InterruptedException {
    Result result = first;
    for (int count = 0; count < MAX_REPETITION_COUNT && !result.delay.isZero(); count++) {
      sleeper.sleep(Math.min(result.delay.toMillis() + 1, FIRST_INTERVAL.toMillis() << count));
      result = testVerdict(first.verdict, /* awaitsBatches= */ count < MAX_REPETITION_COUNT - 1);
    }
    return result.verdict;
  }

  Result testVerdict(Verdict verdict) throws IOException {
    return testVerdict(verdict, /* awaitsBatches= */ true);
  }

  private Result testVerdict(Verdict verdict, boolean awaitsBatches) throws IOException {
    if (!(verdict instanceof Verdict.Reproduced reproduced)) {
      return new Result(verdict, Duration.ZERO);
    }
    Assessment assessment = reproduced.proof().assessment();
    Certificate certificate = reproduced.proof().certificate();
    Certificate.Claim claim = certificate == null ? null : certificate.claim();
    if (assessment == null
        || !assessment.isWitnessed()
        || assessment.proofs().isEmpty()
        || certificate == null
        || claim == null
        || claim.subject().kind() != Certificate.Difference.Kind.KEY) {
      return new Result(verdict, Duration.ZERO);
    }
    try {
      return testProof(reproduced, assessment, certificate, claim, awaitsBatches);
    } catch (SandboxException tooManyExamples) {
      return createResult(
          reproduced, assessment.markUnwitnessed(tooManyExamples.toVerdict().reason()));
    }
  }

  private Result testProof(
      Verdict.Reproduced reproduced,
      Assessment assessment,
      Certificate certificate,
      Certificate.Claim claim,
      boolean awaitsBatches)
      throws IOException {
    LaterWriteSearch search =
        new LaterWriteSearch(operations, candidate, certificate.declarations());
    long nowMicros = operations.readLogRange().nowMicros();
    List<RacedKey> keys = RacedKey.listKeys(candidate);
    List<Resource> harmed = listHarmedResources(keys, certificate, claim.subject());
    List<PossibleRepair> repairs = listRepairs(keys, harmed, certificate, claim);
    Duration maxStaleness = certificate.declarations().maxStaleness();
    Duration timeout =
        repairs.stream().anyMatch(PossibleRepair::isAutomatic)
                || (!computeDelay(AUTOMATIC_TIMEOUT, maxStaleness, nowMicros).isZero()
                    && feedsRelay(keys))
            ? AUTOMATIC_TIMEOUT
            : CALLER_TIMEOUT;
    Duration delay =
        repairs.isEmpty() && timeout.equals(CALLER_TIMEOUT)
            ? Duration.ZERO
            : computeDelay(timeout, maxStaleness, nowMicros);
    // A batch that arrives after the search below must not count as received.
    MissingEvents missing =
        repairs.isEmpty() || !delay.isZero()
            ? MissingEvents.NONE
            : fetchMissingEvents(timeout, search.getDeadlineMicros(), nowMicros);
    Optional<Assessment> doubt =
        examples.mayLackReaders()
            ? Optional.of(assessment.markUnwitnessed(Assessment.ABSENT_READERS_REASON))
            : Optional.empty();
    for (PossibleRepair repair : repairs) {
      String writer = repair.describeWriter();
      Optional<LaterCalls> found = search.searchRepair(repair, known, /* complete= */ false);
      if (found.isEmpty()) {
        doubt = doubt.or(() -> Optional.of(assessment.markUnwitnessed(writer + GAP_REASON)));
      } else if (coversHarm(repair.raced().key(), found.get().routes(), harmed)) {
        return createResult(reproduced, assessment.markOffset(describeRepair(writer, repair)));
      }
    }
    for (PossibleRepair repair : repairs) {
      boolean pending = missing.pendingServices().contains(repair.getService());
      if (missing.lostServices().contains(repair.getService()) || (pending && !awaitsBatches)) {
        // Unlike a mere doubt, this also withdraws a report that preceded the loss.
        return createResult(
            reproduced, assessment.markOffset(repair.describeWriter() + LOSS_REASON));
      }
      delay = pending ? BATCH_POLL_INTERVAL : delay;
    }
    if (doubt.isPresent()) {
      return createResult(reproduced, doubt.get());
    }
    if (!repairs.isEmpty() && delay.isZero() && nowMicros < search.getDeadlineMicros()) {
      examples.forgetWriters();
    }
    return new Result(reproduced, delay);
  }

  /** Covers {@code timeout} after the race, or the time to the deadline once that has passed. */
  private MissingEvents fetchMissingEvents(Duration timeout, long deadlineMicros, long nowMicros)
      throws IOException {
    long endMicros = candidate.witness().endMicros();
    try {
      return leader.getMissingEvents(
          endMicros,
          nowMicros < deadlineMicros
              ? endMicros + TimeUnit.MICROSECONDS.convert(timeout)
              : deadlineMicros);
    } catch (NoSuchElementException earlierRelease) {
      return MissingEvents.NONE;
    }
  }

  private static Result createResult(Verdict.Reproduced verdict, Assessment assessment) {
    return new Result(
        new Verdict.Reproduced(
            verdict.proof().withAssessment(assessment), verdict.minimizedCandidate()),
        Duration.ZERO);
  }

  private static String describeRepair(String writer, PossibleRepair repair) {
    return "production went on to run "
        + writer
        + (repair.kind() == PossibleRepair.Kind.COMPENSATION
            ? ", which may have taken back the change of one of the requests"
            : ", which replaced or removed the value that the race left");
  }

  private Duration computeDelay(Duration timeout, Duration maxStaleness, long nowMicros) {
    Duration wait = Collections.min(List.of(timeout, maxStaleness)).plus(DELIVERY_DELAY);
    long waitMicros = TimeUnit.MICROSECONDS.convert(wait);
    long ageMicros = Math.max(0, nowMicros - candidate.witness().endMicros());
    return Duration.of(Math.max(0, waitMicros - ageMicros), ChronoUnit.MICROS);
  }

  /** Omits the writers that took part in the suspect run, since the harm has outlasted them. */
  private List<PossibleRepair> listRepairs(
      List<RacedKey> keys, List<Resource> harmed, Certificate certificate, Certificate.Claim claim)
      throws IOException {
    List<Event> replayedWrites =
        certificate
            .suspect()
            .streamEvents()
            .filter(event -> writesKey(event, claim.subject().name()))
            .toList();
    List<PossibleRepair> repairs = new ArrayList<>();
    for (RacedKey raced : keys) {
      if (harmed.stream().anyMatch(raced.key()::overlaps)) {
        PossibleRepair.listRepairs(raced, examples.fetchWriters(raced.key())).stream()
            .filter(repair -> repair.kind().undoesProof(claim.kind()))
            .filter(
                repair ->
                    repair.recomputesInRacedEndpoint()
                        || replayedWrites.stream()
                            .noneMatch(write -> repair.isSameWriter(write, /* byRoot= */ true)))
            .forEach(repairs::add);
      }
    }
    return repairs;
  }

  /** The certificate may be minimized, so the sites of its writes identify the recorded ones. */
  private static List<Resource> listHarmedResources(
      List<RacedKey> keys, Certificate certificate, Certificate.Difference subject) {
    Set<Site> sites =
        certificate
            .suspect()
            .streamEvents()
            .filter(event -> writesKey(event, subject.name()))
            .map(Event::site)
            .collect(Collectors.toSet());
    List<RacedKey> named = narrowList(keys, raced -> raced.key().key().equals(subject.name()));
    List<Write> writes =
        narrowList(named, RacedKey::isShared).stream()
            .flatMap(raced -> raced.writes().stream())
            .toList();
    return narrowList(
        narrowList(writes, write -> sites.contains(write.event().site())).stream()
            .map(write -> write.access().resource())
            .distinct()
            .toList(),
        resource -> (subject.field() + ".").startsWith(resource.field() + "."));
  }

  /** Returns the elements that {@code filter} selects or, without any, all of them. */
  private static <T> List<T> narrowList(List<T> elements, Predicate<T> filter) {
    List<T> selected = elements.stream().filter(filter).toList();
    return selected.isEmpty() ? elements : selected;
  }

  private static boolean writesKey(Event event, String key) {
    return event.accesses().stream()
        .anyMatch(access -> RacedKey.changesContent(access) && access.resource().key().equals(key));
  }

  private static boolean coversHarm(Resource key, List<String> fields, List<Resource> harmed) {
    return fields.stream()
        .map(field -> new Resource(key.store(), key.key(), field))
        .anyMatch(repaired -> harmed.stream().anyMatch(repaired::overlaps));
  }

  /**
   * Whether a job reads what the race wrote and publishes, as an outbox's relay does. A consumer's
   * compensation has no example before the first race that needs it.
   */
  private boolean feedsRelay(List<RacedKey> keys) throws IOException {
    List<Resource> written = keys.stream().map(RacedKey::key).toList();
    Set<String> patterns =
        written.stream().map(StoreDrivers::getPattern).collect(Collectors.toSet());
    return examples.fetchJobs(written).stream()
        .filter(RepairingWrites::isPublishingJob)
        .flatMap(job -> RacedKey.streamPatterns(job, AccessType::isRead))
        .anyMatch(patterns::contains);
  }

  private static boolean isPublishingJob(Trace trace) {
    return trace
            .findRootEntry()
            .filter(root -> root.operation().protocol() == Protocol.JOB)
            .isPresent()
        && trace.events().stream().anyMatch(Events::isPublish);
  }
}
