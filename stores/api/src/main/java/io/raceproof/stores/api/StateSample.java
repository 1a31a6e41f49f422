package io.raceproof.stores.api;

import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.run.StoreState;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What a rerun may try in place of state that the recording does not show.
 *
 * @param row the row that a lookup by a unique key would find; null if the seed has the row
 * @param cells the unknown cells that the command used, with other values for those that may vary
 * @param unboundedFields the fields of {@code cells} that the code may compare with a constant
 *     which no sample equals
 */
public record StateSample(
    StoreState.@Nullable Entry row, List<Placeholder> cells, List<String> unboundedFields) {
  public static final StateSample NONE = new StateSample(null, List.of());

  /** The number of values that a rerun tries for a cell, besides the seed's own. */
  public static final int MAX_ALTERNATIVE_COUNT = 3;

  public StateSample(StoreState.@Nullable Entry row, List<Placeholder> cells) {
    this(row, cells, List.of());
  }

  public StateSample withUnboundedFields(List<String> fields) {
    return new StateSample(row, cells, fields);
  }

  /** Each of these cells decides nothing only if a run outputs a copy of it. */
  public List<Placeholder> listUnboundedCells() {
    return cells.stream()
        .filter(each -> unboundedFields.contains(each.cell().field()))
        .map(each -> new Placeholder(each.cell(), each.alternatives(), /* copyRequired= */ true))
        .toList();
  }

  public boolean isEmpty() {
    return row == null && cells.isEmpty();
  }

  StateSample renameResources(UnaryOperator<Resource> renaming) {
    return new StateSample(
        row == null ? null : new StoreState.Entry(renaming.apply(row.key()), row.value()),
        cells.stream().map(cell -> cell.renameCell(renaming)).toList(),
        unboundedFields);
  }
}
