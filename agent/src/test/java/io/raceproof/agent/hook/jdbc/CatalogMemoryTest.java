package io.raceproof.agent.hook.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raceproof.agent.hook.jdbc.CatalogMemory.MemoryExhaustedException;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class CatalogMemoryTest {
  @Test
  void refusesDistinctCatalogsPastItsLimitUntilOneIsReleased() throws MemoryExhaustedException {
    CatalogMemory memory = new CatalogMemory();
    TableLinks first = memory.replaceValue(TableLinks.NONE, createLinks("a"));

    assertThatThrownBy(() -> memory.replaceValue(TableLinks.NONE, createLinks("b")))
        .isInstanceOf(MemoryExhaustedException.class);
    TableLinks changed = memory.replaceValue(first, createLinks("c"));
    memory.releaseValue(changed);

    TableLinks last = memory.replaceValue(TableLinks.NONE, createLinks("b"));
    assertThat(last).isEqualTo(createLinks("b"));
    memory.releaseValue(last);
  }

  private static TableLinks createLinks(String letter) {
    return new TableLinks(Map.of(), Map.of(), Set.of(letter.repeat(3 << 20)));
  }
}
