package io.raceproof.oracle.consequence;

import io.raceproof.oracle.anomaly.Comparison;
import io.raceproof.oracle.experiment.Probe;
import io.raceproof.oracle.experiment.Reader;
import io.raceproof.oracle.outcome.Cell;
import io.raceproof.oracle.outcome.Observation;
import io.raceproof.oracle.outcome.OutsideCall;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.Site;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Finds a later request that restores {@code cells} before their values have had a consequence.
 * Nothing shows when that request comes, so it raises a doubt and does not clear the race.
 */
public record Convergence(Comparison comparison, List<Cell> cells) {
  /**
   * Whether each actor's next request only redoes work that its receivers ignore, as after a
   * checkpoint has moved back. A request that sends its data again also acts after a serial order.
   */
  public boolean isRestoredByRedelivery() {
    Probes probes = new Probes(comparison);
    List<Probes.BoundProbe> repeats =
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
    return repeats.size() == comparison.listActors().size()
        && comparison
            .streamFullRuns()
            .filter(this::endsAsSoloRun)
            .anyMatch(
                serial ->
                    repeats.stream()
                            .allMatch(
                                repeat ->
                                    probes
                                            .runProbe(repeat, serial.toExperiment())
                                            .filter(run -> run.getBehavior(0).actions().isEmpty())
                                            .isPresent()
                                        && restoresCells(repeat, serial))
                        && streamProbes()
                            .filter(probe -> !probe.own())
                            .filter(
                                probe -> new Decisions(comparison).decidesOtherwise(probe, serial))
                            .allMatch(probe -> restoresCells(probe, serial)));
  }

  /**
   * Finds code that reads {@code staleKey} and removes the cells, which no probe shows before that.
   * It need not read the cells, and so may be none of their readers.
   */
  public Optional<Site> findCleanup(Resource staleKey) {
    Probes probes = new Probes(comparison);
    List<Observation> references =
        comparison
            .streamFullRuns()
            .filter(serial -> cells.stream().allMatch(cell -> serial.getValue(cell) == null))
            .toList();
    return references.isEmpty()
        ? Optional.empty()
        : comparison.getLaboratory().findReaders(staleKey).stream()
            .filter(this::mayRemoveCells)
            .flatMap(reader -> probes.bindReader(reader, cells.get(0)).stream())
            .filter(
                cleanup ->
                    references.stream()
                        .anyMatch(serial -> restoresCells(cleanup, serial) && isInvisible(serial)))
            .map(cleanup -> cleanup.root().site())
            .findFirst();
  }

  /** If not, the cells accumulate, and a repeated request would be taken for the lost one. */
  private boolean endsAsSoloRun(Observation serial) {
    return comparison
        .streamActors()
        .map(comparison::getSoloRun)
        .anyMatch(solo -> cells.stream().allMatch(cell -> solo.agreesOn(cell, serial)));
  }

  private boolean mayRemoveCells(Reader reader) {
    Resource key = comparison.findConcreteKey(cells.get(0));
    Site site = reader.trace().findRootEntry().orElseThrow().site();
    return comparison.getSuspect().streamEvents().noneMatch(event -> event.site().equals(site))
        && reader.trace().events().stream()
            .flatMap(event -> event.accesses().stream())
            .anyMatch(access -> comparison.haveSamePattern(access.resource().withoutField(), key));
  }

  private boolean isInvisible(Observation serial) {
    return streamProbes()
        .noneMatch(
            probe ->
                new Probes(comparison)
                    .haveOtherResults(
                        probe,
                        comparison.getSuspect().toExperiment(),
                        serial.toExperiment(),
                        (actual, expected) ->
                            Probes.haveOtherAnswers(actual, expected)
                                || Probes.haveOtherEffects(actual, expected)));
  }

  /** Whether {@code probe} leaves the cells as {@code serial} does, after either run. */
  private boolean restoresCells(Probes.BoundProbe probe, Observation serial) {
    Observation suspect = comparison.getSuspect();
    return new Probes(comparison)
            .runProbe(probe, suspect.toExperiment())
            .filter(run -> !run.getBehavior(0).actions().isEmpty() && !addsCall(suspect, run))
            .isPresent()
        && Stream.of(suspect, serial)
            .allMatch(
                before ->
                    comparison
                        .getObserver()
                        .observeMasked(before.toExperiment().withProbe(probe.probe()))
                        .filter(
                            after -> cells.stream().allMatch(cell -> after.agreesOn(cell, serial)))
                        .isPresent());
  }

  /** A call of {@code later} with an idempotency key of {@code earlier} is not accepted again. */
  private static boolean addsCall(Observation earlier, Observation later) {
    return OutsideCall.selectAccepted(
                Stream.concat(earlier.getCalls().stream(), later.getCalls().stream()).toList())
            .size()
        > OutsideCall.selectAccepted(earlier.getCalls()).size();
  }

  private Stream<Probes.BoundProbe> streamProbes() {
    return cells.stream().flatMap(new Probes(comparison)::streamProbes).distinct();
  }
}
