package io.raceproof.oracle.comparison;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.oracle.outcome.Behavior;
import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.CodeFrame;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.MessageLink;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.event.Position;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.event.TaskState;
import io.raceproof.protocol.run.RunStep;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AcceptanceTest {
  private static final List<CodeFrame> FRAMES =
      List.of(new CodeFrame("Shop", "fill", "Shop.java", 1));

  /**
   * Trace 2 is a delivery. The omitted command has no access, like XACK or a counter's first
   * EXPIRE.
   */
  @ParameterizedTest
  @CsvSource({"1, ACCEPTED", "2, UNCLEAR"})
  void onlyAConsumersOwnCommandCanBeItsAcknowledgement(long traceId, Acceptance expected) {
    RunStep delivery = createStep(EventKind.ENTRY, 2, List.of(new MessageLink(7, 0)));
    Behavior alone =
        new Behavior(
            List.of(delivery, createStep(EventKind.COMMAND, traceId, List.of())),
            Map.of(),
            Set.of(new Behavior.Action(FRAMES, "", /* inserts= */ false, /* detached= */ false)));

    assertThat(
            Acceptance.classifyBehavior(new Behavior(List.of(delivery), Map.of(), Set.of()), alone))
        .isEqualTo(expected);
  }

  private static RunStep createStep(EventKind kind, long traceId, List<MessageLink> messages) {
    Event event =
        new Event(
            kind,
            new Origin(1, "shop", "shop-1", "build"),
            Site.of("shop", "/checkout", FRAMES),
            new Position(traceId, Label.of(kind == EventKind.ENTRY ? 0 : 1), 0, 0, 0),
            new TaskState(0, false, 0, 0),
            new Operation(Protocol.REDIS, "", Bytes.EMPTY, Bytes.EMPTY, Completion.REPLIED),
            List.of(),
            messages);
    return new RunStep(0, kind.name(), event, RunStep.Execution.LIVE);
  }
}
