package io.raceproof.oracle.comparison.probe;

import io.raceproof.oracle.comparison.Comparison;
import io.raceproof.oracle.experiment.Reader;
import io.raceproof.oracle.outcome.Cell;
import io.raceproof.oracle.outcome.Observation;
import io.raceproof.oracle.outcome.StepAccess;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.Site;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Finds the recorded code that may repair a difference, and that no experiment could test. */
public record UntestedRepairs(Comparison comparison) {
  public Optional<Site> findRepairer(Cell cell) {
    return findUntestedJob(cell)
        .or(() -> findInvalidatingJob(cell))
        .or(
            () ->
                new IndirectRepairs(comparison)
                    .findUntestedJob(cell, reader -> isJob(reader) && mayRunInTime(reader)))
        .or(() -> new Probes(comparison).findFailingReader(List.of(cell), this::mayRunInTime))
        .or(() -> findUntestedReader(cell));
  }

  /**
   * Finds a read-only request that runs on the key of {@code cell} after no order, and whose
   * example writes that key or reads its source too. One that reads only the key cannot know a
   * better value.
   */
  private Optional<Site> findUntestedReader(Cell cell) {
    Probes probes = new Probes(comparison);
    return probes.listReaders(cell).stream()
        .filter(reader -> !Probes.mayWrite(reader) && !probes.isStubbed(reader, cell))
        .filter(reader -> mayRepair(reader, cell))
        .filter(reader -> probes.bindReader(reader, cell).isEmpty())
        .flatMap(reader -> reader.trace().findRootEntry().stream())
        .map(Event::site)
        .findFirst();
  }

  /** The period of a job is unknown if its service cannot start. */
  private boolean mayRunInTime(Reader reader) {
    return reader.period() == null || new Healing(comparison).isDue(reader.period());
  }

  private static boolean isJob(Reader reader) {
    return reader.period() != null
        || reader
            .trace()
            .findRootEntry()
            .filter(root -> root.operation().protocol() == Protocol.JOB)
            .isPresent();
  }

  /**
   * Finds a job that may be due, and that fails on a key of {@code cells} only after the suspect
   * run.
   */
  public Optional<Site> findFailingJob(List<Cell> cells) {
    return new Probes(comparison)
        .findFailingReader(cells, reader -> isJob(reader) && mayRunInTime(reader));
  }

  /**
   * Finds a job that may be due and may repair the key of {@code cell}, but did not reach that key
   * or finish with it in the sandbox.
   */
  private Optional<Site> findUntestedJob(Cell cell) {
    Probes probes = new Probes(comparison);
    Resource key = comparison.findConcreteKey(cell);
    return probes.listReaders(cell).stream()
        .filter(reader -> isJob(reader) && mayRunInTime(reader))
        .filter(reader -> mayRepair(reader, cell))
        .filter(
            reader ->
                probes
                    .bindReader(reader, cell)
                    .map(job -> comparesWithSource(reader, key) && noticesDifference(job))
                    .orElse(true))
        .flatMap(reader -> reader.trace().findRootEntry().stream())
        .map(Event::site)
        .findFirst();
  }

  /**
   * Finds a job that may be due, and that may end the use of the key of {@code cell} without
   * restoring the state after a serial order.
   */
  private Optional<Site> findInvalidatingJob(Cell cell) {
    Probes probes = new Probes(comparison);
    Resource key = comparison.findConcreteKey(cell);
    return probes.listReaders(cell).stream()
        .filter(reader -> isJob(reader) && mayRunInTime(reader))
        .filter(
            reader ->
                changesTtl(reader, key)
                    || (isFilledByReader(cell)
                        && hasAccess(reader, type -> type != AccessType.READ, key)))
        .filter(
            reader ->
                probes
                    .bindReader(reader, cell)
                    .flatMap(job -> probes.runProbe(job, comparison.getSuspect().toExperiment()))
                    .map(probed -> shortensTtl(probed, cell) || changesCopy(probed, cell))
                    .orElseGet(() -> changesTtl(reader, key) && !causesDifference(reader, cell)))
        .flatMap(reader -> reader.trace().findRootEntry().stream())
        .map(Event::site)
        .findFirst();
  }

  private boolean changesTtl(Reader job, Resource key) {
    return job.trace().events().stream()
        .flatMap(event -> event.accesses().stream())
        .map(Access::resource)
        .anyMatch(
            resource ->
                resource.field().equals(Resource.TTL_FIELD)
                    && comparison.haveSamePattern(resource.withoutField(), key));
  }

  private boolean shortensTtl(Observation probed, Cell cell) {
    Healing healing = new Healing(comparison);
    return probed.streamEntries(cell).anyMatch(healing::hasShortTtl)
        && comparison.getSuspect().streamEntries(cell).noneMatch(healing::hasShortTtl);
  }

  private boolean isFilledByReader(Cell cell) {
    return comparison
        .getSuspect()
        .streamWrites(cell)
        .anyMatch(write -> comparison.isReadOnly(write.getActor()));
  }

  /** Removing a field of a cached copy, or setting a flag in it, may make readers fill it again. */
  private boolean changesCopy(Observation probed, Cell cell) {
    return isFilledByReader(cell)
        && probed
            .streamAccesses()
            .anyMatch(
                write ->
                    write.isWrite()
                        && !write.isAddition()
                        && new Probes(comparison).concernsCell(write, cell))
        && probed
            .listDifferences(
                comparison.getObserver().observeRaw(comparison.getSuspect().getSubject()))
            .stream()
            .anyMatch(other -> other.getKey().equals(cell.getKey()));
  }

  private boolean mayRepair(Reader reader, Cell cell) {
    Resource key = comparison.findConcreteKey(cell);
    return comparesWithSource(reader, key)
        || (hasAccess(reader, AccessType::isWrite, key) && !causesDifference(reader, cell));
  }

  private boolean causesDifference(Reader job, Cell cell) {
    return job.trace().events().stream()
        .anyMatch(
            event ->
                comparison
                    .getSuspect()
                    .streamWrites(cell)
                    .anyMatch(write -> write.getFrames().equals(event.site().frames())));
  }

  /**
   * A job that repairs a copy writes only after a drift, which its example need not show. It leaves
   * the source as it is, so its next run also repairs a drift that it has caused itself.
   */
  private boolean comparesWithSource(Reader job, Resource key) {
    return hasAccess(job, AccessType::isRead, key)
        && comparison
            .getSuspect()
            .streamAccesses()
            .filter(write -> write.isWrite() && !comparison.haveSamePattern(write.getKey(), key))
            .map(StepAccess::getKey)
            .anyMatch(
                source ->
                    hasAccess(job, AccessType::isRead, source)
                        && !hasAccess(job, AccessType::isWrite, source));
  }

  boolean hasAccess(Reader reader, Predicate<AccessType> typeFilter, Resource key) {
    return reader.trace().events().stream()
        .flatMap(event -> event.accesses().stream())
        .anyMatch(
            access ->
                typeFilter.test(access.type())
                    && (comparison.haveSamePattern(access.resource().withoutField(), key)
                        || access.resource().selectsKey(key)));
  }

  /** Whether {@code job} acts only after the suspect run, and so may repair in a later run. */
  private boolean noticesDifference(Probes.BoundProbe job) {
    return comparison
        .streamFullRuns()
        .allMatch(
            serial ->
                new Probes(comparison)
                    .haveOtherResults(
                        job,
                        comparison.getSuspect().toExperiment(),
                        serial.toExperiment(),
                        (actual, expected) ->
                            expected.getBehavior(0).omitsActionOf(actual.getBehavior(0))));
  }
}
