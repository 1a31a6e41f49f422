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
 */
public record StateSample(StoreState.@Nullable Entry row, List<Placeholder> cells) {
  public static final StateSample NONE = new StateSample(null, List.of());

  public boolean isEmpty() {
    return row == null && cells.isEmpty();
  }

  StateSample renameResources(UnaryOperator<Resource> renaming) {
    return new StateSample(
        row == null ? null : new StoreState.Entry(renaming.apply(row.key()), row.value()),
        cells.stream().map(cell -> cell.renameCell(renaming)).toList());
  }
}
