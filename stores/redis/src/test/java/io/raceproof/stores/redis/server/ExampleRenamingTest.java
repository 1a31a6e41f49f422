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
import io.raceproof.stores.api.StoreNames;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExampleRenamingTest {
  @ParameterizedTest
  @ValueSource(strings = {"redis://2c64c1a6c1194239/0", "redis://10.0.0.2:6379/0"})
  void keepsTheAddressOfAnExampleWithoutAnAddressHint(String candidateStore) {
    String exampleStore = "redis://10.0.0.1:6379/0";
    Event read =
        new Event(
            EventKind.COMMAND,
            new Origin(1, "shop", "shop-1", "build"),
            Site.of("shop", "GET /balance", List.of()),
            new Position(1, Label.of(1), 0, 1, 2),
            new TaskState(0, false, 0, 0),
            new Operation(
                Protocol.REDIS, exampleStore, Bytes.EMPTY, Bytes.EMPTY, Completion.REPLIED),
            List.of(Access.of(new Resource(exampleStore, "balance:7", ""), AccessType.READ)),
            List.of());

    List<Trace> examples =
        StoreNames.renameExamples(
            List.of(new Trace(1, List.of(read))),
            List.of(new Resource(candidateStore, "balance:9", "")));

    Event renamed = examples.get(0).events().get(0);
    assertThat(renamed.accesses().get(0).resource().store()).isEqualTo(candidateStore);
    assertThat(new RedisDriver().getAddress(renamed.operation()))
        .isEqualTo(StoreAddress.of(Protocol.REDIS, "10.0.0.1:6379", ""));
  }
}
