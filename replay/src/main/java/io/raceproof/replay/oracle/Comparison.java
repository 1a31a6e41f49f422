package io.raceproof.replay.oracle;

import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.run.Run;
import io.raceproof.replay.run.Experiment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * An experiment with its runs masked, and the comparisons of outcomes that the harm rules share.
 */
final class Comparison {
  private final Experiment experiment;
  private final Inputs inputs;
  private final Function<Run, MaskedRun> masking;
  private final MaskedRun seed;
  private final MaskedRun suspect;
  private final Map<List<Integer>, MaskedRun> referencesByOrder = new LinkedHashMap<>();
  private final KeyRoles roles;
  private final Awareness awareness;

  Comparison(Experiment experiment, Declarations declarations) {
    this.experiment = experiment;
    inputs =
        new Inputs(experiment.seed(), experiment.suspect(), experiment.probes().pathParameters());
    List<Run> runs =
        new ArrayList<>(
            List.of(experiment.suspect(), new Run(List.of(), List.of(), experiment.seed())));
    runs.addAll(experiment.soloRuns());
    runs.addAll(experiment.serialRuns());
    masking =
        MaskedRun.createFactory(
            runs, inputs, declarations, new NoiseMask(experiment.probes().repetitions()));
    List<MaskedRun> maskedRuns = runs.stream().map(masking).toList();
    suspect = maskedRuns.get(0);
    seed = maskedRuns.get(1);
    maskedRuns.stream().skip(1).forEach(run -> referencesByOrder.put(run.actorOrder(), run));
    roles = new KeyRoles(experiment, maskedRuns, declarations, inputs);
    awareness = new Awareness(suspect, List.copyOf(referencesByOrder.values()), roles);
  }

  Experiment experiment() {
    return experiment;
  }

  Inputs inputs() {
    return inputs;
  }

  /** Returns the run with no actors. */
  MaskedRun seed() {
    return seed;
  }

  MaskedRun suspect() {
    return suspect;
  }

  KeyRoles roles() {
    return roles;
  }

  Awareness awareness() {
    return awareness;
  }

  Optional<MaskedRun> findRun(List<Integer> actorOrder) {
    return Optional.ofNullable(referencesByOrder.get(actorOrder));
  }

  List<MaskedRun> listQuantityRuns() {
    return experiment.probes().quantityRuns().stream().map(masking).toList();
  }

  /**
   * Whether the actors are one request sent twice, and leave what it leaves alone. A serial run
   * that skips the second differs at most in whose stamps it keeps, and in its note of the refusal.
   */
  boolean isIdempotentRepeat() {
    return inputs.areRequestsEqual()
        && listNovelCells().stream().allMatch(this::isUnreadNote)
        && suspect.actorOrder().stream()
            .anyMatch(
                actor ->
                    findRun(List.of(actor))
                        .filter(
                            solo -> streamBusinessDifferences(suspect, solo).findAny().isEmpty())
                        .filter(
                            solo ->
                                listSerialRuns().stream()
                                    .anyMatch(
                                        serial ->
                                            awareness
                                                .getBehavior(serial, actor)
                                                .skipsActionOf(awareness.getBehavior(solo, actor))))
                        .isPresent());
  }

  /** Whether {@code cell} holds words that no actor reads, such as the last outcome. */
  boolean isUnreadNote(Cell cell) {
    return !cell.counted()
        && !Text.containsDigit(suspect.cells().getValue(cell))
        && suspect
            .streamAccesses()
            .noneMatch(read -> read.isPlainRead() && suspect.coversCell(read, cell));
  }

  /** Returns the serial runs of all actors. */
  List<MaskedRun> listSerialRuns() {
    return referencesByOrder.values().stream()
        .filter(run -> run.actorOrder().containsAll(suspect.actorOrder()))
        .toList();
  }

  /** Returns the acceptable outcomes: the serial runs, and those that omit only refused actors. */
  List<MaskedRun> listReferences() {
    List<Integer> served =
        suspect.actorOrder().stream().filter(actor -> !awareness.wasRefused(actor)).toList();
    return referencesByOrder.values().stream()
        .filter(run -> run.actorOrder().containsAll(served))
        .toList();
  }

  Stream<Cell> streamBusinessDifferences(MaskedRun first, MaskedRun second) {
    return first
        .cells()
        .streamDifferences(second.cells())
        .filter(cell -> roles.isBusiness(cell.getKey()));
  }

  /** Whether the suspect run's business state and effects are those of some reference. */
  boolean matchesReference() {
    return matchesReference(cell -> true);
  }

  /**
   * Whether some one reference agrees with the suspect run on all business cells in {@code scope}.
   */
  boolean matchesReference(Predicate<Cell> scope) {
    return listReferences().stream()
        .anyMatch(reference -> streamBusinessDifferences(suspect, reference).noneMatch(scope));
  }

  /**
   * Returns a differing cell in {@code scope}, preferably a novel one, unless some reference agrees
   * on all of them.
   */
  Optional<Cell> findWrongCell(Predicate<Cell> scope) {
    return matchesReference(scope)
        ? Optional.empty()
        : Stream.concat(
                listNovelCells().stream(),
                streamBusinessDifferences(suspect, listSerialRuns().get(0)))
            .filter(scope)
            .findFirst();
  }

  /** Returns the business cells that end with a value that they have in no reference. */
  List<Cell> listNovelCells() {
    List<MaskedRun> references = listReferences();
    return streamBusinessDifferences(suspect, references.get(0))
        .filter(
            cell ->
                references.stream()
                    .noneMatch(reference -> reference.cells().agreesOn(cell, suspect.cells())))
        .sorted(Comparator.comparing(cell -> ValueMask.containsPlaceholder(cell.path())))
        .toList();
  }

  /**
   * Returns the serial run that differs from the actor's baseline only in that {@code other} ran
   * just before it.
   */
  Optional<MaskedRun> findRunAfter(int actor, int other) {
    List<Integer> order =
        new ArrayList<>(
            awareness.findBaseline(actor, other).map(MaskedRun::actorOrder).orElse(List.of(actor)));
    order.add(order.indexOf(actor), other);
    return findRun(order);
  }

  /**
   * Returns the cells that end as if {@code actor} had preceded {@code other}, and differ when it
   * follows.
   */
  List<Cell> listGains(int actor, int other) {
    Optional<MaskedRun> baseline = awareness.findBaseline(actor, other);
    Optional<MaskedRun> after = findRunAfter(actor, other);
    if (baseline.isEmpty() || after.isEmpty()) {
      return List.of();
    }
    return streamBusinessDifferences(suspect, after.get())
        .filter(cell -> suspect.cells().agreesOn(cell, baseline.get().cells()))
        .filter(
            cell ->
                cell.isEffect()
                    || Stream.concat(suspect.streamWrites(cell), after.get().streamWrites(cell))
                        .anyMatch(write -> write.getActor() == actor))
        .filter(
            cell ->
                isDecidedBy(actor, cell, baseline.get()) || isDecidedBy(actor, cell, after.get()))
        .toList();
  }

  /** Whether {@code cell} would end differently if {@code actor} were removed from {@code run}. */
  private boolean isDecidedBy(int actor, Cell cell, MaskedRun run) {
    return findRun(run.actorOrder().stream().filter(each -> each != actor).toList())
        .filter(without -> !without.cells().agreesOn(cell, run.cells()))
        .isPresent();
  }
}
