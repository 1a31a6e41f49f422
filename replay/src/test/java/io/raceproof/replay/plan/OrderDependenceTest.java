package io.raceproof.replay.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.config.Declarations;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OrderDependenceTest {
  @ParameterizedTest
  @CsvSource({
    "granted, refused, true",
    "1, 0, true",
    "200, 409, true",
    "granted, granted, false",
    "7, 8, false"
  })
  void needsACounterOnlyIfTheDecisionsDiffer(
      String firstReply, String secondReply, boolean expected) {
    assertThat(
            listKeys(
                    createRequest(1, firstReply).addRedis(110, "INCR claims -> 7"),
                    createRequest(2, secondReply).addRedis(110, "INCR claims -> 8"))
                .contains("claims"))
        .isEqualTo(expected);
  }

  @Test
  void ignoresAKeyThatGaveBothActorsOneResult() {
    assertThat(
            listKeys(
                createRequest(1, "granted").addRedis(110, "HSET visit locale en -> 0"),
                createRequest(2, "refused").addRedis(110, "HSET visit locale en -> 0")))
        .doesNotContain("visit");
  }

  @ParameterizedTest
  @CsvSource({"admitted, true", "oak, false"})
  void needsAFillThatBothMissedUnlessItsValueIsReturned(String reply, boolean expected) {
    assertThat(listKeys(createFill(1, reply), createFill(2, reply)).contains("seen"))
        .isEqualTo(expected);
  }

  private static TraceBuilder createRequest(long traceId, String reply) {
    return new TraceBuilder(traceId, 100, 140).setExchange("/pay", reply);
  }

  private static TraceBuilder createFill(long traceId, String reply) {
    return createRequest(traceId, reply)
        .addAbsentRead(110, "seen")
        .addRedis(111, "GET source -> oak")
        .addRedis(112, "SET seen oak -> OK");
  }

  private static List<String> listKeys(TraceBuilder first, TraceBuilder second) {
    return TraceBuilder.planPair(first, second, Declarations.NONE)
        .withScope(Scope.RECORDED_ORDER)
        .liveSet()
        .listOrderDependentCommands()
        .stream()
        .flatMap(command -> command.accesses().stream())
        .map(access -> access.resource().key())
        .toList();
  }
}
