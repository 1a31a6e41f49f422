package io.raceproof.oracle.outcome;

import io.raceproof.oracle.experiment.StateEdit;
import io.raceproof.oracle.experiment.Subject;
import io.raceproof.oracle.experiment.Trial;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.run.StoreState;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * Finds the counters from which the actors draw ids. A counter is a sequence if its results go to
 * records that no other actor overwrites, and its position decides no path.
 */
record SequenceSearch(Trial trial, Observer observer) {
  private static final BigDecimal SEQUENCE_SHIFT = BigDecimal.valueOf(1_111);

  /** Small, so that a rate limit among the counters rarely ends the run early. */
  private static final BigDecimal JOINT_SHIFT = BigDecimal.valueOf(3);

  /** Returns for each sequence the seed edit that moves it to another position. */
  Map<Cell, StateEdit> findShifts() {
    Map<Cell, StateEdit> shifts = new LinkedHashMap<>();
    // Several sequences may be fields of one key, so each edit builds on the earlier ones.
    List<StoreState.Entry> entries = new ArrayList<>(trial.seed().entries());
    for (List<Integer> order : trial.listExtremeOrders()) {
      Observation serial = observer.observeRaw(new Subject.Serial(order));
      List<Cell> candidates =
          serial
              .streamCells()
              .filter(cell -> !shifts.containsKey(cell) && mayBeSequence(cell, serial, use -> true))
              .toList();
      for (Cell counter : removeCoincidences(candidates, serial, entries)) {
        createShift(counter, SEQUENCE_SHIFT, serial, entries)
            .filter(edit -> changesOnlyValues(edit, serial))
            .ifPresent(
                edit -> {
                  shifts.put(counter, edit);
                  entries.add(0, toEntry(edit));
                });
      }
    }
    return shifts;
  }

  private boolean changesOnlyValues(StateEdit edit, Observation serial) {
    return observer
        .tryRaw(serial.toExperiment().withSeedEdits(List.of(edit)))
        .filter(
            shifted ->
                Observer.haveSameWrites(serial.getRun(), shifted.getRun())
                    && shifted.listDifferences(serial).size() > 1)
        .isPresent();
  }

  /**
   * A deep request increments dozens of metrics, whose small results occur in its data by chance.
   * One run shifts all {@code counters}, and keeps those whose new results reach changed cells.
   */
  private List<Cell> removeCoincidences(
      List<Cell> counters, Observation serial, List<StoreState.Entry> seedEntries) {
    if (counters.size() < 2) {
      return counters;
    }
    List<StoreState.Entry> entries = new ArrayList<>(seedEntries);
    List<StateEdit> edits = new ArrayList<>();
    for (Cell counter : counters) {
      createShift(counter, JOINT_SHIFT, serial, entries)
          .ifPresent(
              edit -> {
                edits.add(edit);
                entries.add(0, toEntry(edit));
              });
    }
    // A counter's first result may set its time to live, which changes no other counter's uses.
    Predicate<StepAccess> isPathWrite =
        write ->
            write.getType() == AccessType.INCREMENT
                || counters.stream().noneMatch(counter -> counter.getKey().equals(write.getKey()));
    return observer
        .tryRaw(serial.toExperiment().withSeedEdits(edits))
        .filter(
            shifted ->
                Observer.listWriteKeys(shifted.getRun(), isPathWrite)
                    .equals(Observer.listWriteKeys(serial.getRun(), isPathWrite)))
        .map(
            shifted ->
                counters.stream()
                    .filter(
                        counter ->
                            mayBeSequence(counter, shifted, use -> !shifted.agreesOn(use, serial)))
                    .toList())
        .orElse(counters);
  }

  private static Optional<StateEdit> createShift(
      Cell counter, BigDecimal shift, Observation serial, List<StoreState.Entry> entries) {
    return serial
        .findNumber(counter)
        .flatMap(
            position ->
                CellEditor.writeField(
                    new StoreState(entries), serial, counter, position.add(shift).toPlainString()));
  }

  private static StoreState.Entry toEntry(StateEdit edit) {
    return new StoreState.Entry(edit.key(), Objects.requireNonNull(edit.value()));
  }

  /** Whether a result of {@code counter} names a record among the cells of {@code useFilter}. */
  private static boolean mayBeSequence(
      Cell counter, Observation serial, Predicate<Cell> useFilter) {
    List<StepAccess> draws =
        serial
            .streamAccesses(counter)
            .filter(access -> access.getResource().overlaps(counter.resource()))
            .toList();
    return counter.element() == null
        && draws.stream().allMatch(draw -> draw.access().isUnitIncrement())
        && draws.stream()
            .anyMatch(
                draw -> {
                  List<Cell> uses =
                      listUses(counter, draw, serial).stream().filter(useFilter).toList();
                  return uses.stream().anyMatch(cell -> isOwnRecord(cell, draw.getActor(), serial))
                      || (draw.equals(draws.get(draws.size() - 1))
                          && !uses.isEmpty()
                          && uses.stream().allMatch(cell -> cell.element() != null));
                });
  }

  private static boolean isOwnRecord(Cell cell, int actor, Observation serial) {
    return cell.element() == null
        && serial
            .streamWrites(cell)
            .filter(write -> write.getResource().overlaps(cell.resource()))
            .allMatch(write -> write.getActor() == actor);
  }

  /** Lists the calls and the later written cells that contain the result of {@code draw}. */
  private static List<Cell> listUses(Cell counter, StepAccess draw, Observation serial) {
    Predicate<String> hasId =
        Pattern.compile("\\b[A-Za-z_]*0*" + draw.access().after().number() + "(?![0-9A-Za-z])")
            .asPredicate();
    return serial
        .streamCells()
        .filter(
            cell ->
                !cell.equals(counter)
                    && (!cell.isState()
                        || serial
                            .streamWrites(cell)
                            .anyMatch(
                                write ->
                                    write.index() > draw.index()
                                        && write.getType() != AccessType.INCREMENT)))
        .filter(cell -> hasId.test(cell.getKey().key() + " " + serial.collectWords(cell)))
        .toList();
  }
}
