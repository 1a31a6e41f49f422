package io.raceproof.replay.proof;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Resource;
import io.raceproof.stores.api.Placeholder;
import io.raceproof.stores.api.StateSample;
import io.raceproof.stores.api.UnknownRead;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The cells that a new build reads and may compare with a constant which no sample equals. A cell
 * counts only if it is unbounded in every run, because a refused request omits the statement that
 * shows its use. Not thread-safe.
 */
final class UnboundedReads {
  private record CellRead(Bytes request, Resource cell) {}

  private final Map<CellRead, Boolean> unboundedByRead = new HashMap<>();

  boolean isEmpty() {
    return !unboundedByRead.containsValue(true);
  }

  /** Returns the part of {@code reads} in which {@code commands} got such cells. */
  List<UnknownRead> addRun(List<UnknownRead> reads, List<Event> commands) {
    List<UnknownRead> unboundedReads = new ArrayList<>();
    for (UnknownRead read : reads) {
      commands.stream()
          .filter(command -> command.getId().equals(read.command()))
          .map(command -> addSample(command.operation().request(), read.sample()))
          .filter(cells -> !cells.isEmpty())
          .forEach(cells -> unboundedReads.add(restrictRead(read, cells)));
    }
    return unboundedReads;
  }

  private List<Placeholder> addSample(Bytes request, StateSample sample) {
    for (Placeholder each : sample.cells()) {
      unboundedByRead.merge(
          new CellRead(request, each.cell()),
          sample.unboundedFields().contains(each.cell().field()),
          Boolean::logicalAnd);
    }
    return sample.listUnboundedCells().stream()
        .filter(each -> unboundedByRead.getOrDefault(new CellRead(request, each.cell()), false))
        .toList();
  }

  private static UnknownRead restrictRead(UnknownRead read, List<Placeholder> cells) {
    return new UnknownRead(
        read.command(),
        read.resource(),
        /* incidental= */ false,
        "the new build may decide by columns %s of %s, which the recording does not show"
            .formatted(
                cells.stream().map(each -> each.cell().field()).distinct().toList(),
                read.resource().key()),
        read.remedy(),
        cells.stream().anyMatch(each -> each.alternatives().isEmpty()) ? List.of() : cells,
        read.rowKey(),
        /* mayBeNew= */ false,
        StateSample.NONE);
  }
}
