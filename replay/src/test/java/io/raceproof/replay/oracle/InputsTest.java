package io.raceproof.replay.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.run.Run;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.protocol.run.StoreState;
import io.raceproof.replay.plan.TraceBuilder;
import io.raceproof.stores.redis.model.RedisCommand;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class InputsTest {
  @Test
  void generalizesUuidWithGroupOfLetters() {
    StoreState empty = new StoreState(List.of());
    Inputs inputs = new Inputs(empty, new Run(List.of(), List.of(), empty), List.of());

    assertThat(inputs.generalizeText("58f9b9dd-bbaf-3427-bd2d-3330434ce9c8/discount"))
        .isEqualTo("{}/discount");
  }

  @Test
  void takesTheValuesOfStreamEntryAsParameters() {
    String poll = RedisCommand.of("XREAD", "STREAMS", "events", "0").toBytes().toUtf8();
    String entry =
        RedisCommand.of("BODY", "{\"user\":\"ann\",\"note\":\"size=large\"}").toBytes().toUtf8();
    Bytes delivery =
        Bytes.ofUtf8(poll + "*1\r\n*2\r\n$6\r\nevents\r\n*1\r\n*2\r\n$3\r\n1-0\r\n" + entry);
    Event event =
        new TraceBuilder(1, 0, 1)
            .getLastEvent()
            .withOperation(
                new Operation(Protocol.REDIS, "", delivery, Bytes.EMPTY, Completion.REPLIED));
    StoreState empty = new StoreState(List.of());

    Inputs inputs =
        new Inputs(
            empty,
            new Run(
                List.of(0), List.of(new RunStep(0, "", event, RunStep.Execution.INJECTED)), empty),
            List.of());

    assertThat(Stream.of("ann", "large", "user", "BODY", "events").filter(inputs::isRequestToken))
        .containsExactly("ann", "large");
    assertThat(inputs.inferKeyPattern("cart:ann")).isEqualTo("cart:{}");
  }
}
