package io.raceproof.replay.store;

import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.replay.store.kafka.KafkaDriver;
import io.raceproof.replay.store.rabbitmq.RabbitDriver;
import io.raceproof.replay.store.redis.RedisDriver;
import io.raceproof.replay.store.sql.SqlDriver;
import java.util.List;
import java.util.Optional;

/** The supported kinds of store. */
public final class StoreDrivers {
  private static final List<StoreDriver> DRIVERS =
      List.of(new RedisDriver(), new SqlDriver(), new KafkaDriver(), new RabbitDriver());

  private StoreDrivers() {}

  public static boolean isBroadcast(Event delivery) {
    return findDriver(delivery.operation().protocol()).orElseThrow().isBroadcast(delivery);
  }

  /** Returns the driver for {@code protocol}, or empty if that is not a store's protocol. */
  public static Optional<StoreDriver> findDriver(Protocol protocol) {
    return DRIVERS.stream().filter(driver -> driver.getProtocol() == protocol).findFirst();
  }
}
