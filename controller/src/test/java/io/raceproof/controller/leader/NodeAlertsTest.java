package io.raceproof.controller.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.cluster.CollectorStatus;
import io.raceproof.protocol.cluster.Member;
import io.raceproof.protocol.cluster.NodeReport;
import io.raceproof.protocol.cluster.Role;
import io.raceproof.protocol.status.NodeStatus;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeAlertsTest {
  @ParameterizedTest
  @CsvSource({
    "SLOW, Collector n0 is slow",
    "DOWN, Node n0 is down",
    "UP, 32 collectors are refusing"
  })
  void oneCauseMakesOneAlertAlthoughAllCollectorsRefuseAndLag(
      NodeStatus.State firstState, String expectedStart) {
    var ingestion =
        new CollectorStatus.Ingestion(
            1, 0, 0, 20_000, 0, 0, false, CollectorStatus.Ingestion.OVERLOAD_REASON, 0, null);
    List<NodeStatus> nodes =
        IntStream.range(0, 32)
            .mapToObj(
                index ->
                    new NodeStatus(
                        "n" + index,
                        Set.of(Role.COLLECTOR),
                        null,
                        1,
                        "",
                        "",
                        index == 0 ? firstState : NodeStatus.State.UP,
                        false,
                        16,
                        0,
                        null,
                        ingestion,
                        false))
            .toList();

    assertThat(NodeAlerts.listAlerts(nodes))
        .singleElement()
        .asString()
        .startsWith(expectedStart)
        .contains("20 s behind");
  }

  @Test
  void workerWithoutAUsableSlotRaisesAnAlert() {
    Member member = new Member("s1", 1, Set.of(Role.SANDBOX), "s1", "http://s1", "");
    var sandbox = new NodeReport.Sandbox("bubblewrap", /* slotCount= */ 0, Map.of(), 0);
    var report =
        new NodeReport(
            member, 1, sandbox, /* configurationInvalid= */ false, /* diskFailing= */ false, 0, 0);

    assertThat(CoverageAlerts.listAlerts(List.of(report), List.of()))
        .singleElement()
        .asString()
        .contains("s1 cannot start a sandbox");
  }

  @Test
  void failingDiskRaisesAnAlert() {
    Member member = new Member("c1", 1, Set.of(Role.CONTROLLER), "c1", "http://c1", "");
    var report =
        new NodeReport(
            member, 1, null, /* configurationInvalid= */ false, /* diskFailing= */ true, 0, 0);

    assertThat(CoverageAlerts.listAlerts(List.of(report), List.of()))
        .singleElement()
        .asString()
        .contains("disk of c1");
  }
}
