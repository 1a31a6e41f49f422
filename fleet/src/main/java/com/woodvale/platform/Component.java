package com.woodvale.platform;

import com.woodvale.util.Document;
import java.time.Duration;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** An entry point of a flow's service code, or a table that it needs. */
public sealed interface Component {
  default Role role() {
    return Role.BACK;
  }

  /** Serves {@code POST /SERVICE/NAMESPACE/OPERATION}. Every trial ends by calling the readers. */
  record Endpoint(Role role, String operation, Handler handler, boolean isReader)
      implements Component {}

  /** Consumes the flow's queue on {@code threadCount} threads per instance. */
  record Subscriber(int threadCount, BiConsumer<Shop, Document> handler) implements Component {}

  /** Runs on every instance, with {@code delay} between runs. */
  record Job(Duration delay, Consumer<Shop> task) implements Component {}

  /**
   * The table {@code shop_NAME}, with a generated {@code id} before the {@code columns} (DDL).
   * Unless it is {@code transactional}, MySQL and MariaDB store it with MyISAM.
   */
  record Table(String name, String columns, boolean transactional) implements Component {
    public Table(String name, String columns) {
      this(name, columns, true);
    }
  }
}
