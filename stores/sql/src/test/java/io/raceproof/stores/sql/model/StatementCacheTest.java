package io.raceproof.stores.sql.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class StatementCacheTest {
  private static final String UPDATE = "UPDATE stock SET quantity = ? WHERE id = ?";

  @Test
  void longTemplatesEvictEachOtherButNoShortOne() {
    StatementCache cache = new StatementCache(task -> {}, 1 << 20);
    CompletableFuture<StatementModel> update = cache.getModel(UPDATE);
    CompletableFuture<StatementModel> insert = cache.getModel(createInsert(1500));

    for (int rowCount = 500; rowCount < 600; rowCount++) {
      var unused = cache.getModel(createInsert(rowCount));
    }

    assertThat(cache.getModel(UPDATE)).isSameAs(update);
    assertThat(cache.getModel(createInsert(1500))).isNotSameAs(insert);
  }

  @Test
  void shortTemplateIsParsedWhileALongOneWaits() {
    StatementCache cache = new StatementCache(Runnable::run, task -> {}, 1 << 20);

    assertThat(cache.getModel(createInsert(1000))).isNotDone();
    assertThat(cache.getModel(UPDATE))
        .isCompletedWithValueMatching(model -> model.kind().isWrite());
  }

  private static String createInsert(int rowCount) {
    return "INSERT INTO stock (id, quantity) VALUES (?, ?)" + ", (?, ?)".repeat(rowCount - 1);
  }
}
