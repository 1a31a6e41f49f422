package io.raceproof.oracle.comparison.probe;

import io.raceproof.oracle.comparison.Comparison;
import io.raceproof.oracle.comparison.Phrases;
import io.raceproof.oracle.experiment.Experiment;
import io.raceproof.oracle.experiment.Probe;
import io.raceproof.oracle.experiment.Subject;
import io.raceproof.oracle.outcome.Behavior;
import io.raceproof.oracle.outcome.Cell;
import io.raceproof.oracle.outcome.Observation;
import io.raceproof.oracle.outcome.Observer;
import io.raceproof.oracle.outcome.StepAccess;
import io.raceproof.oracle.outcome.Ternary;
import io.raceproof.oracle.outcome.Tokens;
import io.raceproof.protocol.config.ResourceDeclaration;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.MessageLink;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.run.StoreState;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a difference disappears within the declared maximum staleness, or never reaches a
 * reader.
 */
public record Healing(Comparison comparison) {
  /**
   * Whether the cell's key expires in time, and the suspect run then equals some serial order. The
   * expiry of a key that every serial order keeps is itself a lasting difference.
   */
  public boolean expiresInTime(Cell cell) {
    Predicate<Observation> endsAbsent = run -> run.streamEntries(cell).allMatch(this::hasShortTtl);
    return comparison.streamEntries(cell).findAny().isPresent()
        && endsAbsent.test(comparison.getSuspect())
        && comparison.streamFullRuns().anyMatch(endsAbsent)
        && comparison
            .streamAllRuns()
            .filter(run -> run.streamEntries(cell).findAny().isPresent())
            .limit(1)
            .allMatch(endsAbsent);
  }

  /** Whether the suspect run leaves the key with a time to live that production did not reveal. */
  public boolean hasUnknownTtl(Cell cell) {
    return comparison.getSuspect().streamEntries(cell).anyMatch(StoreState.Entry::hasUnknownTtl);
  }

  boolean hasShortTtl(StoreState.Entry entry) {
    return entry.expiring() && entry.ttlMillis() <= comparison.getMaxStaleness().toMillis();
  }

  /**
   * Whether each request stores the key anew with the content that it found. That restarts the time
   * to live and carries a difference along for as long as requests keep coming.
   */
  public boolean isCarriedForward(Cell cell) {
    return comparison
        .streamFullRuns()
        .allMatch(
            serial -> {
              List<Integer> order = serial.getRun().actorOrder();
              int last = order.get(order.size() - 1);
              return serial
                      .streamWrites(cell)
                      .anyMatch(
                          write -> write.getActor() == last && write.getType() == AccessType.WRITE)
                  && serial
                      .streamAccesses(cell)
                      .anyMatch(
                          read -> read.getActor() == last && read.getType() == AccessType.READ)
                  && serial.listDifferences(comparison.getSoloRun(last)).stream()
                      .anyMatch(other -> other.getKey().equals(cell.getKey()));
            });
  }

  /**
   * Whether each request stores a value of its own in {@code cell}, and sends it nowhere else. The
   * key is then no cache, whose staleness the design may accept.
   */
  public boolean holdsOnlyCopy(Cell cell) {
    return comparison.streamActors().allMatch(actor -> holdsOnlyCopy(cell, actor));
  }

  private boolean holdsOnlyCopy(Cell cell, int actor) {
    Observation alone = comparison.getSoloRun(actor);
    return !comparison.isReadOnly(actor)
        && !Collections.disjoint(
            comparison.getInputs().collectOwnWords(actor), alone.collectWords(cell))
        && alone.getCalls().isEmpty()
        && alone
            .streamAccesses()
            .filter(write -> write.isWrite() && !write.access().isUnitIncrement())
            .allMatch(write -> write.getKey().equals(cell.getKey()));
  }

  /** Whether a reader causes a declared effect with other arguments than after any serial order. */
  public boolean reachesEffect(Cell cell) {
    Probes probes = new Probes(comparison);
    Predicate<Observation> hasEffect =
        run -> run.streamCells().anyMatch(other -> other.kind() == Cell.Kind.EFFECT);
    return probes
        .streamProbes(cell)
        .filter(probe -> !probe.own())
        .anyMatch(
            probe ->
                comparison
                    .streamFullRuns()
                    .allMatch(
                        serial ->
                            probes.haveOtherResults(
                                probe,
                                getSuspectExperiment(),
                                serial.toExperiment(),
                                (first, second) ->
                                    hasEffect.test(first)
                                        && hasEffect.test(second)
                                        && Probes.haveOtherEffects(first, second))));
  }

  /** Whether a reader's calls or lasting writes differ from those after some serial order. */
  public boolean mayChangeEffect(Cell cell) {
    Probes probes = new Probes(comparison);
    return probes
        .streamProbes(cell)
        .filter(probe -> !probe.own())
        .anyMatch(
            probe ->
                comparison
                    .streamFullRuns()
                    .anyMatch(
                        serial ->
                            probes.haveOtherResults(
                                probe,
                                getSuspectExperiment(),
                                serial.toExperiment(),
                                (actual, expected) ->
                                    actual.listDifferences(expected).stream()
                                        .anyMatch(
                                            other ->
                                                isLastingResult(other, actual)
                                                    || isLastingResult(other, expected)))));
  }

  /** A reader's count of its own requests or cache hits is no result. */
  private boolean isLastingResult(Cell cell, Observation probed) {
    return !cell.isState()
        || (!probed.streamEntries(cell).allMatch(this::hasShortTtl)
            && !comparison.getContext().isDeclared(cell, ResourceDeclaration.Kind.BOOKKEEPING)
            && probed
                .streamWrites(cell)
                .anyMatch(
                    write ->
                        !write.access().isUnitIncrement()
                            || comparison.getContext().isBusiness(cell))
            && !comparison.getSuspect().isWritten(cell));
  }

  /** Whether a reader restarts the time to live of the key of {@code cell} without changing it. */
  public boolean isRenewedByReader(Cell cell) {
    Probes probes = new Probes(comparison);
    Predicate<StepAccess> setsTtl =
        access -> access.getResource().field().equals(Resource.TTL_FIELD);
    return probes
        .streamProbes(cell)
        .flatMap(probe -> probes.runProbe(probe, getSuspectExperiment()).stream())
        .anyMatch(
            probed ->
                probed.getValue(cell) != null
                    && probed.streamAccesses(cell).anyMatch(setsTtl)
                    && probed.streamWrites(cell).allMatch(setsTtl));
  }

  /**
   * Whether {@code cell} is a message that its consumer has handled wherever it was published, so
   * that only the consumer's work counts.
   */
  public boolean isHandledMessage(Cell cell) {
    List<Observation> runs =
        Stream.concat(Stream.of(comparison.getSuspect()), comparison.streamFullRuns())
            .filter(run -> run.isWritten(cell))
            .toList();
    return cell.element() != null
        && !runs.isEmpty()
        && runs.stream()
            .allMatch(run -> run.streamWrites(cell).allMatch(write -> isDelivered(write, run)));
  }

  public static boolean isDelivered(StepAccess publish, Observation run) {
    return isDelivered(publish.getEvent(), run);
  }

  public static boolean isDelivered(Event publish, Observation run) {
    Set<Long> messageIds =
        publish.messages().stream().map(MessageLink::messageId).collect(Collectors.toSet());
    return run.streamEvents()
        .filter(event -> event.kind() == EventKind.ENTRY)
        .flatMap(event -> event.messages().stream())
        .anyMatch(link -> messageIds.contains(link.messageId()));
  }

  /**
   * Describes the job that repairs the key of {@code cell} in time, or the reader that recovers its
   * value.
   */
  public Optional<Repair> findRepair(Cell cell) {
    if (comparison.getLaboratory().isKnownUnrepaired(comparison.findConcreteKey(cell))) {
      return Optional.empty();
    }
    Probes probes = new Probes(comparison);
    List<Probes.BoundProbe> bound = probes.listProbes(cell);
    String key = comparison.findConcreteKey(cell).key();
    for (Observation reference : comparison.listReferences()) {
      if (!comparison.listDifferences(reference).contains(cell)) {
        continue;
      }
      if (!bound.isEmpty()
          && bound.stream().allMatch(probe -> forgetsInTime(probe, cell, reference))
          && !probes.hasUnboundReader(cell)) {
        // Later requests may use another key, while this one keeps its wrong value.
        boolean abandoned =
            comparison.getSuspect().streamEntries(cell).anyMatch(entry -> !hasShortTtl(entry))
                && bound.stream()
                    .anyMatch(
                        probe ->
                            comparison
                                .getObserver()
                                .observeRaw(
                                    getSuspectExperiment()
                                        .withProbe(
                                            probe.probe().withDelay(comparison.getMaxStaleness())))
                                .filter(later -> later.streamAccesses(cell).findAny().isEmpty())
                                .isPresent());
        if (abandoned && recordsAmounts(cell, bound)) {
          return Optional.empty();
        }
        return Optional.of(
            new Repair(
                key + " has no effect after max_staleness",
                abandoned ? "it does not expire by then, so other code may still read it" : null));
      }
      Optional<Repair> repair =
          probes
              .streamProbes(cell, reader -> isDue(reader.period()))
              .filter(probe -> isDue(probe.period()) && isRepairedBy(probe, cell, reference))
              .map(
                  probe ->
                      new Repair(
                          Phrases.describeSite(probe.root().site())
                              + " repairs "
                              + key
                              + " in time",
                          findObjection(probe, cell, reference).orElse(null)))
              .findFirst()
              .or(
                  () ->
                      bound.stream()
                          .filter(probe -> !probe.isJob() && isRecoveredBy(probe, cell, reference))
                          .findFirst()
                          .flatMap(probe -> findRecovery(probe, bound, cell, reference)))
              .or(
                  () ->
                      new IndirectRepairs(comparison)
                          .findRepair(cell, bound, reference)
                          .filter(unused -> !recordsAmounts(cell, bound)));
      if (repair.isPresent()) {
        return repair;
      }
    }
    return Optional.empty();
  }

  /** Returns the repair by {@code reader}, unless one of {@code bound} shows the difference. */
  private Optional<Repair> findRecovery(
      Probes.BoundProbe reader, List<Probes.BoundProbe> bound, Cell cell, Observation reference) {
    Probes probes = new Probes(comparison);
    Ternary shown =
        comparison
            .getObserver()
            .evaluate(
                () ->
                    bound.stream()
                        .anyMatch(
                            probe ->
                                probes.haveOtherResults(
                                    probe,
                                    getSuspectExperiment(),
                                    reference.toExperiment(),
                                    (first, second) ->
                                        Probes.haveOtherEffects(first, second)
                                            || showsCell(first, second, cell))));
    return shown == Ternary.YES
        ? Optional.empty()
        : Optional.of(
            new Repair(
                Phrases.describeSite(reader.root().site())
                    + " detects that "
                    + comparison.findConcreteKey(cell).key()
                    + " is out of date and answers correctly",
                shown == Ternary.UNKNOWN || probes.hasUnboundReader(cell)
                    ? "another reader could not be tested"
                    : null));
  }

  /**
   * Whether the requests add amounts of their own to the number, and no code uses it to admit
   * requests or to show the current period. The key is then a record, and no state of a window.
   */
  private boolean recordsAmounts(Cell cell, List<Probes.BoundProbe> probes) {
    return probes.stream().allMatch(Probes.BoundProbe::own)
        && new Probes(comparison).isNumber(cell)
        && comparison.getInputs().belongsToEntity(cell)
        && !comparison.getSoloRun(0).agreesOn(cell, comparison.getSoloRun(1))
        && comparison.streamActors().allMatch(actor -> addsOwnArgument(cell, actor))
        && new Decisions(comparison).findDecisionByNumber(List.of(cell)).isEmpty();
  }

  private boolean addsOwnArgument(Cell cell, int actor) {
    return comparison
        .getSoloRun(actor)
        .findNumber(cell)
        .flatMap(after -> comparison.getSeed().findNumber(cell).map(after::subtract))
        .filter(
            amount ->
                comparison
                    .getInputs()
                    .collectOwnWords(actor)
                    .contains(amount.abs().toBigInteger().toString()))
        .isPresent();
  }

  /** The job must remove the key's differences without moving them to another cell. */
  private boolean isRepairedBy(Probes.BoundProbe job, Cell cell, Observation reference) {
    Observer observer = comparison.getObserver();
    List<Cell> before = comparison.getSuspect().listDifferences(reference);
    if (new Probes(comparison)
        .runProbe(job, getSuspectExperiment())
        .filter(run -> run.streamAccesses().anyMatch(StepAccess::isWrite))
        .isEmpty()) {
      return false;
    }
    return observer
        .observeMasked(getSuspectExperiment().withProbe(job.probe()))
        .flatMap(
            repaired ->
                observer
                    .observeMasked(reference.toExperiment().withProbe(job.probe()))
                    .filter(
                        expected ->
                            repaired.agreesOn(cell, expected)
                                && repaired.listDifferences(expected).stream()
                                    .allMatch(
                                        other ->
                                            before.contains(other)
                                                // findSideEffect judges what the job writes only
                                                // here.
                                                || (other.isState()
                                                    && expected.agreesOn(other, reference)))))
        .isPresent();
  }

  private Optional<String> findObjection(Probes.BoundProbe job, Cell cell, Observation reference) {
    if (new JobRecurrence(comparison).dependsOnBacklog(job, cell)) {
      return Optional.of(
          "it handles a limited number of rows in each run, and its backlog is unknown");
    }
    return new JobRecurrence(comparison).recursOn(job, cell)
        ? findSideEffect(job, cell, reference)
            .map(other -> "only then it also writes " + other.getKey().key())
        : Optional.of(
            "it does so only from the state of its recorded run, which that run consumes");
  }

  /**
   * Finds another key that the job changes only after the suspect run. It may be a record of the
   * repair, or the damage that the job does with the wrong value. A count of repairs is neither.
   */
  private Optional<Cell> findSideEffect(Probes.BoundProbe job, Cell cell, Observation reference) {
    Observer observer = comparison.getObserver();
    Observation repaired =
        observer.observeMasked(getSuspectExperiment().withProbe(job.probe())).orElseThrow();
    List<Cell> before = comparison.getSuspect().listDifferences(reference);
    return repaired
        .listDifferences(
            observer.observeMasked(reference.toExperiment().withProbe(job.probe())).orElseThrow())
        .stream()
        .filter(
            other ->
                !before.contains(other)
                    && !other.getKey().equals(cell.getKey())
                    && !comparison
                        .getContext()
                        .isDeclared(other, ResourceDeclaration.Kind.BOOKKEEPING)
                    && !repaired
                        .streamWrites(other)
                        .allMatch(write -> write.access().isUnitIncrement()))
        .findFirst();
  }

  /**
   * The reader must take another path than after the reference, and not simply write the key with
   * new input.
   */
  private boolean isRecoveredBy(Probes.BoundProbe probe, Cell cell, Observation reference) {
    Probes probes = new Probes(comparison);
    return probes
        .runProbe(probe, reference.toExperiment())
        .filter(expected -> !expected.isWritten(cell) || expected.getBehavior(0).hasSafeMethod())
        .flatMap(
            expected ->
                probes
                    .runProbe(probe, getSuspectExperiment())
                    .filter(
                        actual ->
                            !actual
                                    .getBehavior(0)
                                    .listOperationKeys()
                                    .equals(expected.getBehavior(0).listOperationKeys())
                                || (changesCell(actual, cell) && actual.agreesOn(cell, expected))
                                || readsByStaleValue(actual, expected, cell)
                                || (!probe.own()
                                    && (hasSurplus(cell)
                                        || new BypassedCopies(comparison, probe, reference)
                                            .isBypassed(cell, actual))))
                    .filter(
                        actual ->
                            restoresCell(actual, expected, cell)
                                || (hasOtherSource(actual, cell) && showsActorsWork(probe))))
        .isPresent();
  }

  /** A write to another field or value of the key, such as the time of a visit, repairs nothing. */
  private boolean changesCell(Observation probed, Cell cell) {
    return probed.isWritten(cell)
        && !probed.agreesOn(
            cell, comparison.getObserver().observeRaw(comparison.getSuspect().getSubject()));
  }

  /**
   * Whether the reader has anything else from which to derive the right value: a surplus to merge,
   * a callee, or other data that the actors changed.
   */
  private boolean hasOtherSource(Observation probed, Cell cell) {
    Observation suspect = comparison.getSuspect();
    return hasSurplus(cell)
        || probed.streamEvents().anyMatch(event -> event.kind() == EventKind.CALL)
        || suspect.listDifferences(comparison.getSeed()).stream()
            .filter(other -> other.isState() && !other.equals(cell))
            .anyMatch(
                other ->
                    probed
                        .streamAccesses()
                        .anyMatch(
                            read ->
                                read.getType().isRead()
                                    && !read.isAddition()
                                    && comparison.haveSamePattern(
                                        read.getKey(), comparison.findConcreteKey(other))));
  }

  /** A reader that answers the same whatever the actors did says nothing of their result. */
  private boolean showsActorsWork(Probes.BoundProbe probe) {
    return Stream.concat(
            Stream.of(Experiment.of(Subject.SEED)),
            comparison.streamActors().map(actor -> comparison.getSoloRun(actor).toExperiment()))
        .anyMatch(
            partial ->
                new Probes(comparison)
                    .haveOtherResults(
                        probe, getSuspectExperiment(), partial, Probes::haveOtherAnswers));
  }

  /**
   * A read-only request that restores the cell may say which path it took, so only stored values in
   * its answer count.
   */
  private static boolean showsCell(Observation actual, Observation expected, Cell cell) {
    if (restoresCell(actual, expected, cell)) {
      // One field, such as an id, may be right in a stale copy that the reader has left alone.
      if (!actual.isWritten(cell)
          && actual.listDifferences(expected).stream()
              .anyMatch(other -> other.getKey().equals(cell.getKey()))) {
        boolean usesOnlyCopy =
            actual.streamEvents().noneMatch(event -> event.kind() == EventKind.CALL)
                && actual.streamAccesses().allMatch(use -> use.getKey().equals(cell.getKey()));
        return usesOnlyCopy || Probes.haveOtherAnswers(actual, expected);
      }
      Set<String> storedWords =
          expected
              .streamCells()
              .filter(other -> other.getKey().equals(cell.getKey()))
              .flatMap(other -> expected.collectWords(other).stream())
              .collect(Collectors.toSet());
      Behavior behavior = expected.getBehavior(0);
      return behavior.listAnswerDifferences(actual.getBehavior(0)).stream()
          .flatMap(name -> Tokens.streamWords(behavior.answer().getOrDefault(name, "")))
          .anyMatch(storedWords::contains);
    }
    return Probes.haveOtherAnswers(actual, expected);
  }

  /**
   * Whether the request builds on the difference now but not later, as with a token bucket or a
   * window in the key.
   */
  private boolean forgetsInTime(Probes.BoundProbe probe, Cell cell, Observation reference) {
    Observer observer = comparison.getObserver();
    Predicate<Duration> forgets =
        delay ->
            observer
                .observeRaw(getSuspectExperiment().withProbe(probe.probe().withDelay(delay)))
                .filter(actual -> !actual.getBehavior(0).actions().isEmpty())
                .filter(
                    actual ->
                        actual.streamAccesses(cell).findAny().isEmpty()
                            ? actual
                                .streamAccesses()
                                .anyMatch(
                                    access ->
                                        comparison.haveSamePattern(
                                            access.getKey(), comparison.findConcreteKey(cell)))
                            : observer
                                .observeRaw(
                                    reference
                                        .toExperiment()
                                        .withProbe(probe.probe().withDelay(delay)))
                                .filter(expected -> expected.agreesOn(cell, actual))
                                .isPresent())
                .isPresent();
    return forgets.test(comparison.getMaxStaleness())
        && observer.evaluate(
                () ->
                    forgets.test(Duration.ZERO)
                        || movesDifference(
                            probe.withDelay(comparison.getMaxStaleness()), reference))
            == Ternary.NO;
  }

  /** Whether {@code probe} carries the race's difference into other lasting data or a call. */
  private boolean movesDifference(Probes.BoundProbe probe, Observation reference) {
    Observer observer = comparison.getObserver();
    List<Cell> before =
        Stream.concat(
                comparison.getSuspect().listDifferences(reference).stream(),
                observer
                    .observeRaw(comparison.getSuspect().getSubject())
                    .listDifferences(observer.observeRaw(reference.getSubject()))
                    .stream())
            .toList();
    return new Probes(comparison)
        .haveOtherResults(
            probe,
            getSuspectExperiment(),
            reference.toExperiment(),
            (actual, expected) ->
                actual.listDifferences(expected).stream()
                    .anyMatch(other -> !before.contains(other)));
  }

  /**
   * An unmasked run never has a cell with noise in its name, so agreement counts only after a
   * write.
   */
  private static boolean restoresCell(Observation actual, Observation expected, Cell cell) {
    return actual.getBehavior(0).hasSafeMethod()
        && actual.agreesOn(cell, expected)
        && Stream.of(actual, expected)
            .flatMap(Observation::streamAccesses)
            .anyMatch(write -> write.isWrite() && !write.access().isUnitIncrement());
  }

  /**
   * Whether a value of the cell's key selects what else the reader reads, as a snapshot's offset
   * does.
   */
  private boolean readsByStaleValue(Observation actual, Observation expected, Cell cell) {
    List<String> actualReads = listReads(actual);
    List<String> expectedReads = listReads(expected);
    Observation suspect = comparison.getSuspect();
    return IntStream.range(0, Math.min(actualReads.size(), expectedReads.size()))
        .boxed()
        .flatMap(
            index -> Tokens.alignTexts(actualReads.get(index), expectedReads.get(index)).stream())
        .filter(Tokens.Pair::differs)
        .anyMatch(
            argument ->
                suspect
                    .streamCells()
                    .anyMatch(
                        other ->
                            other.getKey().equals(cell.getKey())
                                && suspect.collectWords(other).contains(argument.first())));
  }

  private static List<String> listReads(Observation run) {
    return run.streamAccesses()
        .filter(read -> read.getType() == AccessType.READ)
        .map(read -> read.getEvent().operation().request().toUtf8())
        .distinct()
        .toList();
  }

  /**
   * Whether the suspect run leaves more rows, members or fields than any serial order, which a
   * reader may merge or ignore.
   */
  private boolean hasSurplus(Cell cell) {
    ToLongFunction<Observation> size =
        run ->
            run.streamCells()
                .filter(other -> other.getKey().equals(cell.getKey()))
                .mapToLong(
                    other ->
                        other.element() == null
                            ? 1
                            : run.findNumber(other).orElseThrow().longValue())
                .sum();
    return comparison
        .streamFullRuns()
        .allMatch(serial -> size.applyAsLong(comparison.getSuspect()) > size.applyAsLong(serial));
  }

  boolean isDue(@Nullable Duration period) {
    return period != null && period.compareTo(comparison.getMaxStaleness()) <= 0;
  }

  private Experiment getSuspectExperiment() {
    return comparison.getSuspect().toExperiment();
  }

  /**
   * Whether no experiment shows or leaves open that the difference in {@code cell} ends within the
   * maximum staleness.
   */
  public boolean isPermanent(Cell cell) {
    return !expiresInTime(cell)
        && !hasUnknownTtl(cell)
        && comparison.getObserver().evaluate(() -> findRepair(cell).isPresent()) == Ternary.NO
        && new UntestedRepairs(comparison).findRepairer(cell).isEmpty()
        && !isRestoredByNextRequest(cell);
  }

  /**
   * Whether each actor's request, sent again, has nothing to do after a serial order and restores
   * {@code cell} after the suspect run or cannot run there.
   */
  private boolean isRestoredByNextRequest(Cell cell) {
    Probes probes = new Probes(comparison);
    List<Probes.BoundProbe> requests =
        comparison
            .streamActors()
            .flatMap(actor -> comparison.getSuspect().getBehavior(actor).findRoot().stream())
            .map(
                root ->
                    new Probes.BoundProbe(
                        new Probe(root.position().traceId(), Map.of()),
                        root,
                        /* own= */ true,
                        null))
            .toList();
    return !requests.isEmpty()
        && comparison
            .streamFullRuns()
            .filter(serial -> !serial.agreesOn(cell, comparison.getSuspect()))
            // If the cell accumulates, a further request would be taken for the lost one.
            .filter(
                serial ->
                    comparison
                        .streamActors()
                        .anyMatch(actor -> comparison.getSoloRun(actor).agreesOn(cell, serial)))
            .anyMatch(
                serial ->
                    requests.stream()
                        .allMatch(
                            request ->
                                probes
                                        .runProbe(request, serial.toExperiment())
                                        .filter(run -> run.getBehavior(0).actions().isEmpty())
                                        .isPresent()
                                    && probes.runProbe(request, getSuspectExperiment()).stream()
                                        .allMatch(run -> run.agreesOn(cell, serial))));
  }
}
