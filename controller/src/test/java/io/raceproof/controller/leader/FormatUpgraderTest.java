package io.raceproof.controller.leader;

import static io.raceproof.controller.leader.StateDeterminismTest.writeSnapshot;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.controller.raft.PeerTransport;
import io.raceproof.controller.raft.Voter;
import io.raceproof.protocol.cluster.FindingStore;
import io.raceproof.protocol.json.Json;
import java.io.IOException;
import java.net.ConnectException;
import java.util.List;
import org.junit.jupiter.api.Test;

class FormatUpgraderTest {
  private final TestLeader leader = TestLeader.createVersion2();

  @Test
  void upgradeWaitsForAnOutdatedOrStoppedVoter() throws IOException {
    attemptUpgrade(createFailingTransport(new IOException("unknown method")));
    leader.reportWorker("peer", 1);
    attemptUpgrade(createFailingTransport(new ConnectException()));
    attemptUpgrade((address, method, request, timeout) -> Json.encodeValue(4));
    assertThat(writeSnapshot(leader.state)).startsWith(2);

    attemptUpgrade((address, method, request, timeout) -> Json.encodeValue(5));
    assertThat(writeSnapshot(leader.state)).startsWith(5);
  }

  @Test
  void voterThatNeverStartedDoesNotDelayTheUpgrade() throws IOException {
    attemptUpgrade(createFailingTransport(new ConnectException()));
    assertThat(leader.state.isUpgraded()).isTrue();
  }

  @Test
  void version2UsesNoNewCommandOrField() throws IOException {
    leader.reportWorker(TestLeader.WORKER, 1);
    leader.replayWitness(Samples.createAnomaly(1), Samples.createConfirmed("a"));
    leader.submitWitness(Samples.createAnomaly(1));
    assertThat(leader.state.getJobs().listJobs()).isEmpty();
    assertThat(new String(writeSnapshot(leader.state), UTF_8))
        .contains("\"proven_keys\":[]", "\"lines_hash\":null");

    leader.state.listBlobIds().forEach(leader.blobs::loseBlob);
    leader.advanceSeconds(1);
    assertThat(leader.log).noneMatch(entry -> new String(entry, UTF_8).contains("lost_blobs"));

    leader.getService(FindingStore.class).deleteFinding(leader.getOnlyFinding().id());
    assertThat(new String(writeSnapshot(leader.state), UTF_8)).contains("\"deletion_times\":{}");
  }

  private void attemptUpgrade(PeerTransport transport) throws IOException {
    new FormatUpgrader(leader, leader.state, transport)
        .upgradeIfSupported(List.of(new Voter("leader", "leader"), new Voter("peer", "peer")));
  }

  private static PeerTransport createFailingTransport(IOException failure) {
    return (address, method, request, timeout) -> {
      throw failure;
    };
  }
}
