package io.raceproof.stores.redis.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.event.Position;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.event.TaskState;
import io.raceproof.protocol.event.Trace;
import io.raceproof.stores.api.StoreAddress;
import io.raceproof.stores.api.StoreEnvironment;
import io.raceproof.stores.api.StoreNames;
import io.raceproof.stores.api.StoreSet;
import io.raceproof.testsupport.KnownBug;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExampleRenamingTest {
  @ParameterizedTest
  @ValueSource(strings = {"redis://2c64c1a6c1194239/0", "redis://10.0.0.2:6379/0"})
  void keepsTheAddressOfAnExampleWithoutAnAddressHint(String candidateStore) {
    Event read = createRead(1, "redis://10.0.0.1:6379/0", "balance:7");

    List<Trace> examples =
        StoreNames.renameExamples(
            List.of(new Trace(1, List.of(read))),
            List.of(new Resource(candidateStore, "balance:9", "")));

    Event renamed = examples.get(0).events().get(0);
    assertThat(renamed.accesses().get(0).resource().store()).isEqualTo(candidateStore);
    assertThat(new RedisDriver().getAddress(renamed.operation()))
        .isEqualTo(StoreAddress.of(Protocol.REDIS, "10.0.0.1:6379", ""));
  }

  /** The oracle alters an example's value only in the store of the harmed key. */
  @Test
  @KnownBug("sharded-reader")
  void exampleOnAnotherShardRunsUnderTheIdentityOfTheHarmedKey(@TempDir Path directory)
      throws IOException {
    Event actorRead = createRead(1, "redis://10.0.0.2:6379/0", "balance:9");
    Resource harmedKey = actorRead.accesses().get(0).resource();
    List<Trace> examples =
        StoreNames.renameExamples(
            List.of(new Trace(2, List.of(createRead(2, "redis://10.0.0.1:6379/0", "balance:7")))),
            List.of(harmedKey));

    try (StoreSet stores = new StoreSet(new StoreEnvironment(directory, Map.of()))) {
      stores.beginJob(List.of(new Trace(1, List.of(actorRead))));
      stores.deriveSeed(examples, event -> true);

      Event replayed = stores.renameStores(examples.get(0).events().get(0));
      assertThat(replayed.accesses().get(0).resource().store()).isEqualTo(harmedKey.store());
    }
  }

  private static Event createRead(long traceId, String store, String key) {
    return new Event(
        EventKind.COMMAND,
        new Origin(1, "shop", "shop-1", "build"),
        Site.of("shop", "GET /balance", List.of()),
        new Position(traceId, Label.of(1), 0, 1, 2),
        new TaskState(0, false, 0, 0),
        new Operation(Protocol.REDIS, store, Bytes.EMPTY, Bytes.EMPTY, Completion.REPLIED),
        List.of(Access.of(new Resource(store, key, ""), AccessType.READ)),
        List.of());
  }
}
