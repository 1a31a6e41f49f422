package io.raceproof.oracle.comparison.probe;

import io.raceproof.oracle.comparison.Comparison;
import io.raceproof.oracle.comparison.Phrases;
import io.raceproof.oracle.experiment.Experiment;
import io.raceproof.oracle.experiment.Reader;
import io.raceproof.oracle.outcome.Cell;
import io.raceproof.oracle.outcome.Observation;
import io.raceproof.oracle.outcome.StepAccess;
import io.raceproof.oracle.outcome.Ternary;
import io.raceproof.oracle.outcome.Tokens;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.Site;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the jobs that take a value out of use without touching its key. They change a
 * <em>selector</em>: another key, from which readers compute the key's name or decide whether its
 * value is current, as with a cache's generation.
 */
record IndirectRepairs(Comparison comparison) {
  /** Describes a due job after which no reader shows the difference in {@code cell}. */
  Optional<Repair> findRepair(Cell cell, List<Probes.BoundProbe> bound, Observation reference) {
    Probes probes = new Probes(comparison);
    List<Probes.BoundProbe> readers = bound.stream().filter(probe -> !probe.isJob()).toList();
    return listSelectors(cell).stream()
        .flatMap(
            selector ->
                probes.listReaders(selector).stream()
                    .filter(
                        job ->
                            new Healing(comparison).isDue(job.period())
                                && writesSelector(job, selector))
                    .flatMap(job -> probes.bindReader(job, selector).stream()))
        .filter(
            job ->
                readers.stream().anyMatch(reader -> divertsReader(job, reader, cell))
                    && readers.stream()
                        .noneMatch(reader -> showsDifference(job, reader, reference)))
        .findFirst()
        .map(
            job ->
                new Repair(
                    Phrases.describeSite(job.root().site())
                        + " takes "
                        + comparison.findConcreteKey(cell).key()
                        + " out of use in time",
                    findObjection(job, readers, cell, reference)));
  }

  /** Finds a job that may be due, and that writes a global selector but cannot run on it. */
  Optional<Site> findUntestedJob(Cell cell, Predicate<Reader> jobFilter) {
    Probes probes = new Probes(comparison);
    return listSelectors(cell).stream()
        .filter(selector -> isGlobal(selector) && sharesWord(selector, collectNameWords(cell)))
        .flatMap(
            selector ->
                probes.listReaders(selector).stream()
                    .filter(
                        job ->
                            jobFilter.test(job)
                                && writesSelector(job, selector)
                                && probes.bindReader(job, selector).isEmpty()))
        .flatMap(job -> job.trace().findRootEntry().stream())
        .map(Event::site)
        .findFirst();
  }

  /**
   * Lists the keys that the actors only read, and whose value is in the name of {@code cell}. A key
   * without an id also counts if it is absent, or if its value is in the content of that key.
   */
  private List<Cell> listSelectors(Cell cell) {
    Observation suspect = comparison.getSuspect();
    Set<Resource> writtenKeys =
        suspect
            .streamAccesses()
            .filter(StepAccess::isWrite)
            .map(StepAccess::getKey)
            .collect(Collectors.toSet());
    Set<String> nameWords = collectNameWords(cell);
    Set<String> contentWords = collectWords(cell.getKey());
    return Probes.selectKeys(
        suspect
            .streamAccesses()
            .map(StepAccess::getKey)
            .distinct()
            .filter(key -> !writtenKeys.contains(key) && !key.isPattern())
            .map(key -> new Cell(Cell.Kind.STATE, key, "", null))
            .filter(
                selector ->
                    sharesWord(selector, nameWords)
                        || (isGlobal(selector)
                            && (collectWords(selector.getKey()).isEmpty()
                                || sharesWord(selector, contentWords))))
            .toList());
  }

  private Set<String> collectNameWords(Cell cell) {
    Resource key = comparison.findConcreteKey(cell);
    return Tokens.streamWords(key.key())
        .filter(word -> !comparison.getInputs().collectArgumentWords(0).contains(word))
        .flatMap(word -> Stream.of(word, word.replaceFirst("^\\p{L}+(?=\\d)", "")))
        .collect(Collectors.toSet());
  }

  private boolean isGlobal(Cell selector) {
    return comparison.getInputs().collectIds(selector.getKey()).isEmpty();
  }

  private boolean sharesWord(Cell selector, Set<String> words) {
    return !Collections.disjoint(collectWords(selector.getKey()), words);
  }

  private Set<String> collectWords(Resource key) {
    Observation suspect = comparison.getSuspect();
    return Tokens.collectWords(
        suspect
            .streamCells()
            .filter(cell -> cell.getKey().equals(key))
            .flatMap(cell -> Stream.ofNullable(suspect.getValue(cell))));
  }

  private boolean writesSelector(Reader job, Cell selector) {
    return new UntestedRepairs(comparison).hasAccess(job, AccessType::isWrite, selector.getKey());
  }

  /**
   * Whether {@code job} makes {@code reader} use another key of the kind of {@code cell}, or
   * replace a value that it otherwise keeps. A reader that the job only makes fail does neither.
   */
  private boolean divertsReader(Probes.BoundProbe job, Probes.BoundProbe reader, Cell cell) {
    Probes probes = new Probes(comparison);
    Probes.BoundProbe later = reader.withDelay(job.probe().delay());
    Experiment suspect = comparison.getSuspect().toExperiment();
    Resource key = comparison.findConcreteKey(cell);
    return probes
        .runProbe(later, suspect)
        .filter(before -> before.streamAccesses(cell).findAny().isPresent())
        .flatMap(
            before ->
                probes
                    .runProbe(later, suspect.withProbe(job.probe()))
                    .filter(
                        after ->
                            after.streamAccesses(cell).findAny().isEmpty()
                                ? after
                                    .streamAccesses()
                                    .anyMatch(
                                        access ->
                                            comparison.haveSamePattern(access.getKey(), key)
                                                && before
                                                    .streamAccesses()
                                                    .noneMatch(access::overlaps))
                                : after.isWritten(cell) && !before.isWritten(cell)))
        .isPresent();
  }

  private boolean showsDifference(
      Probes.BoundProbe job, Probes.BoundProbe reader, Observation reference) {
    return new Probes(comparison)
        .haveOtherResults(
            reader.withDelay(job.probe().delay()),
            comparison.getSuspect().toExperiment().withProbe(job.probe()),
            reference.toExperiment().withProbe(job.probe()),
            (actual, expected) ->
                Probes.haveOtherAnswers(actual, expected)
                    || Probes.haveOtherEffects(actual, expected));
  }

  /** Only a copy that read-only requests fill is known to hold nothing of its own. */
  private @Nullable String findObjection(
      Probes.BoundProbe job, List<Probes.BoundProbe> readers, Cell cell, Observation reference) {
    if (new Probes(comparison).hasUnboundReader(cell)
        || comparison
                .getObserver()
                .evaluate(
                    () ->
                        readers.stream()
                            .anyMatch(reader -> showsDifference(job, reader, reference)))
            == Ternary.UNKNOWN) {
      return "another reader could not be tested";
    }
    return comparison
            .getSuspect()
            .streamWrites(cell)
            .anyMatch(write -> comparison.isReadOnly(write.getActor()))
        ? null
        : "it keeps its value, so other code may still read it";
  }
}
