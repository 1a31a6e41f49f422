package io.raceproof.controller.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.cluster.StoreUsage;
import io.raceproof.protocol.status.EmitterStatus;
import io.raceproof.protocol.status.EventCounts;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class StoreIdentityTrackerTest {
  private static final List<EmitterStatus> EMITTERS =
      List.of(createEmitter(1, "cart"), createEmitter(2, "wallet"));

  private final StoreIdentityTracker tracker = new StoreIdentityTracker();

  @Test
  void twoProcessIdsOfOneTableAreASplitUnlessAnInstanceUsesBoth() {
    addUsage(1, "mysql://8371b4fb1155b71f/shop");
    addUsage(2, "mysql://5c1e09a7d2b4e6f/audit");
    assertThat(tracker.listSplitServices(EMITTERS)).isEmpty();

    addUsage(2, "mysql://5c1e09a7d2b4e6f/shop");
    assertThat(tracker.listSplitServices(EMITTERS)).containsExactly("cart", "wallet");
    assertThat(tracker.listSplitServices(EMITTERS.subList(0, 1))).isEmpty();

    addUsage(1, "mysql://5c1e09a7d2b4e6f/shop");
    assertThat(tracker.listSplitServices(EMITTERS)).isEmpty();
  }

  @Test
  void serversThatReportTheirOwnIdsAreNoSplit() {
    addUsage(1, "mysql://4294967295/shop");
    addUsage(2, "mysql://4294967294/shop");
    addUsage(1, "redis://8371b4fb1155b71f/0");
    addUsage(2, "redis://5c1e09a7d2b4e6f0/0");

    assertThat(tracker.listSplitServices(EMITTERS)).isEmpty();
  }

  @Test
  void runningEmittersWithTwoRedactionKeysRaiseAnAlert() {
    String store = "redis://8371b4fb1155b71f/0";
    tracker.addUsages(List.of(new StoreUsage(1, store, Set.of(7L), 11)), Instant.EPOCH);
    addUsage(2, store);
    assertThat(CoverageAlerts.listIdentityAlerts(tracker, EMITTERS)).isEmpty();

    tracker.addUsages(List.of(new StoreUsage(2, store, Set.of(8L), 13)), Instant.EPOCH);
    assertThat(CoverageAlerts.listIdentityAlerts(tracker, EMITTERS))
        .singleElement()
        .asString()
        .contains("2 redaction keys (cart; wallet)");
    assertThat(CoverageAlerts.listIdentityAlerts(tracker, EMITTERS.subList(0, 1))).isEmpty();
  }

  private void addUsage(long emitterId, String store) {
    tracker.addUsages(List.of(new StoreUsage(emitterId, store, Set.of(7L))), Instant.EPOCH);
  }

  private static EmitterStatus createEmitter(long emitterId, String service) {
    return new EmitterStatus(
        EmitterStatus.formatId(emitterId),
        service,
        service,
        "build",
        EmitterStatus.State.LIVE,
        Instant.EPOCH,
        Instant.EPOCH,
        null,
        false,
        false,
        EventCounts.ZERO);
  }
}
