package io.raceproof.replay.proof;

import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.ValueSummary;
import io.raceproof.protocol.run.StoreState;
import io.raceproof.protocol.witness.ReaderSource;
import io.raceproof.stores.api.Placeholder;
import io.raceproof.stores.api.Seed;
import io.raceproof.stores.api.StateSample;
import io.raceproof.stores.api.StoreDrivers;
import io.raceproof.stores.api.StoreSet;
import io.raceproof.stores.api.UnknownRead;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A rerun's seed, with samples in place of the rows and cells that only the new build reads. Its
 * runs collect the reads that no sample covers yet. Not thread-safe.
 */
final class SampledSeed implements Seed {
  private final Seed original;
  private final StoreSet stores;
  private final Map<Resource, StoreState.Entry> rows = new LinkedHashMap<>();
  private final Map<Resource, Placeholder> cells = new LinkedHashMap<>();
  private final Map<StateSample, Event> commandsByOpenSample = new LinkedHashMap<>();
  private final AssumedAbsences absences;
  private final List<Event> observations = new ArrayList<>();
  private final UnboundedReads unboundedReads = new UnboundedReads();
  private final List<Placeholder> writtenValues = new ArrayList<>();
  private int variantIndex;
  private boolean readsIgnored;
  private boolean copiesRequired;

  SampledSeed(Seed original, StoreSet stores, AssumedAbsences absences) {
    this.absences = absences;
    this.original = original;
    this.stores = stores;
  }

  /**
   * Variant 0 has the seed's own placeholders, and each other one an alternative for every cell.
   */
  int countVariants() {
    return 1
        + Math.min(
            StateSample.MAX_ALTERNATIVE_COUNT,
            cells.values().stream().mapToInt(cell -> cell.alternatives().size()).max().orElse(0));
  }

  void selectVariant(int index) {
    variantIndex = index;
  }

  /** Lists the cells of the seed's rows that a run has read, and that may have any value. */
  List<Placeholder> listUnknownCells() {
    Map<Resource, Placeholder> unknown = new LinkedHashMap<>(cells);
    commandsByOpenSample.keySet().stream()
        .filter(sample -> sample.row() == null)
        .flatMap(sample -> sample.cells().stream())
        .forEach(cell -> unknown.putIfAbsent(cell.cell(), cell));
    unknown.keySet().removeIf(absences::isDecidedByRecordedResults);
    return List.copyOf(unknown.values());
  }

  String describeSamples() {
    return Stream.of(
            rows.keySet().stream(),
            cells.keySet().stream(),
            observations.stream().flatMap(read -> read.accesses().stream()).map(Access::resource))
        .flatMap(Function.identity())
        .map(cell -> (cell.key() + " " + cell.field()).strip())
        .distinct()
        .collect(Collectors.joining(", "));
  }

  /**
   * Adds the samples for what the runs since the last call have read, and returns whether there was
   * one. A lock on an absent row excludes nobody, so a row is added only if its command has found
   * one: in the sandbox, where a foreign key implies it, or in production.
   */
  boolean adoptSamples(ReaderSource readers) {
    int previousCount = rows.size() + cells.size();
    commandsByOpenSample.forEach(
        (sample, command) -> {
          StoreState.Entry row = sample.row();
          if (row == null || findsRow(command) || findsRowInProduction(command, row, readers)) {
            Stream.ofNullable(row).forEach(entry -> rows.putIfAbsent(entry.key(), entry));
            sample.cells().forEach(cell -> cells.putIfAbsent(cell.cell(), cell));
          }
        });
    commandsByOpenSample.clear();
    boolean adopted = rows.size() + cells.size() > previousCount;
    if (adopted) {
      absences.clearReads();
    }
    return adopted;
  }

  /**
   * Makes the cells that no samples cover unknown again, and returns whether a run has read one.
   */
  boolean requireCopies() {
    copiesRequired = !unboundedReads.isEmpty();
    return copiesRequired;
  }

  /** Adds the rows that the runs took as absent, and returns whether there was one. */
  boolean adoptAbsentState() {
    List<StoreState.Entry> absentRows = absences.listRows();
    absentRows.forEach(row -> rows.putIfAbsent(row.key(), row));
    return !absentRows.isEmpty();
  }

  /**
   * Starts each sampled cell from the new value that it has in all {@code soloStates}, and returns
   * whether there is such a cell.
   */
  boolean adoptWrittenValues(List<StoreState> soloStates) throws IOException {
    resetStores();
    StoreState start = stores.snapshotState();
    for (Placeholder cell : cells.values()) {
      List<Optional<String>> values = soloStates.stream().map(cell::findValue).distinct().toList();
      if (values.size() == 1 && !values.contains(cell.findValue(start))) {
        values
            .get(0)
            .ifPresent(value -> writtenValues.add(new Placeholder(cell.cell(), List.of(value))));
      }
    }
    return !writtenValues.isEmpty();
  }

  /**
   * From other start values, recorded queries lose their recorded results, which would count as
   * unknown reads. While {@code ignored}, runs have none.
   */
  void setReadsIgnored(boolean ignored) {
    readsIgnored = ignored;
  }

  void clearWrittenValues() {
    writtenValues.clear();
  }

  /** Replaces the reads whose results each reset restores. The last read of a key prevails. */
  void setObservations(List<Event> reads) {
    observations.clear();
    observations.addAll(reads);
  }

  @Override
  public void resetStores() throws IOException {
    original.resetStores();
    for (StoreState.Entry row : rows.values()) {
      stores.addEntry(row);
    }
    for (Event observation : observations) {
      stores.restoreObservedValues(observation);
    }
    if (variantIndex > 0) {
      for (StoreState.Entry entry :
          Placeholder.listReplacements(
              cells.values().stream().filter(cell -> !cell.alternatives().isEmpty()).toList(),
              stores.snapshotState(),
              variantIndex - 1)) {
        stores.replaceEntry(entry);
      }
    }
    if (!writtenValues.isEmpty()) {
      for (StoreState.Entry entry :
          Placeholder.listReplacements(writtenValues, stores.snapshotState(), 0)) {
        stores.replaceEntry(entry);
      }
    }
  }

  @Override
  public List<UnknownRead> findUnknownReads(List<Event> runEvents) {
    if (readsIgnored) {
      return List.of();
    }
    List<UnknownRead> reads = original.findUnknownReads(runEvents);
    List<UnknownRead> open =
        reads.stream()
            .filter(read -> !isCovered(read.sample()) && !isRestored(read, runEvents))
            .toList();
    for (UnknownRead read : open) {
      if (!read.incidental() && !read.sample().isEmpty() && !createsRow(read, runEvents)) {
        runEvents.stream()
            .filter(event -> event.getId().equals(read.command()))
            .forEach(command -> commandsByOpenSample.putIfAbsent(read.sample(), command));
      }
    }
    absences.addRun(open, runEvents);
    List<UnknownRead> unbounded =
        unboundedReads.addRun(
            reads,
            runEvents.stream()
                .filter(absences::isOfRecordedRequest)
                .filter(SampledSeed::findsRow)
                .toList());
    return copiesRequired ? Stream.concat(open.stream(), unbounded.stream()).toList() : open;
  }

  @Override
  public Set<Resource> collectPlaceholders() throws IOException {
    return original.collectPlaceholders();
  }

  @Override
  public List<Event> resolveAccesses(List<Event> runEvents) throws IOException {
    return original.resolveAccesses(runEvents);
  }

  /** Whether the command of {@code read} got the result of a loaded observation. */
  private boolean isRestored(UnknownRead read, List<Event> runEvents) {
    return observations.stream()
        .map(Event::operation)
        .anyMatch(
            loaded ->
                runEvents.stream()
                    .filter(event -> event.getId().equals(read.command()))
                    .map(Event::operation)
                    .anyMatch(
                        live ->
                            live.request().equals(loaded.request())
                                && live.response().equals(loaded.response())));
  }

  private boolean isCovered(StateSample sample) {
    StoreState.Entry row = sample.row();
    return !sample.isEmpty()
        && (row == null || rows.containsKey(row.key()))
        && sample.cells().stream().map(Placeholder::cell).allMatch(cells::containsKey);
  }

  /** Code that creates a missing row must be tested without it. */
  private static boolean createsRow(UnknownRead read, List<Event> runEvents) {
    return read.sample().row() != null
        && runEvents.stream()
            .flatMap(event -> event.accesses().stream())
            .anyMatch(
                access ->
                    access.type() == AccessType.APPEND
                        && StoreDrivers.getPattern(access.resource().withoutField())
                            .equals(StoreDrivers.getPattern(read.resource())));
  }

  private static boolean findsRowInProduction(
      Event command, StoreState.Entry row, ReaderSource readers) {
    return readers.findReaders(List.of(row.key())).stream()
        .flatMap(example -> example.events().stream())
        .anyMatch(recorded -> recorded.site().equals(command.site()) && findsRow(recorded));
  }

  private static boolean findsRow(Event command) {
    return command.accesses().stream()
        .anyMatch(
            access ->
                access.type().isWrite()
                    || (access.before().kind() != ValueSummary.Kind.ABSENT
                        && access.before().kind() != ValueSummary.Kind.UNKNOWN));
  }
}
