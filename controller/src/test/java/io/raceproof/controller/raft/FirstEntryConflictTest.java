package io.raceproof.controller.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.util.ProtoUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A follower holds entry 0 of a leader that never committed it. The test acts as both leaders. */
@Timeout(240)
class FirstEntryConflictTest {
  @Test
  void heartbeatWithoutPreviousEntryCommitsNothing(@TempDir Path directory) throws IOException {
    RaftCluster.CommandList state = new RaftCluster.CommandList();
    List<Voter> voters = Stream.of("a", "b", "c").map(id -> new Voter(id, id)).toList();
    try (Replica follower =
        new Replica(
            new RaftSettings("b", voters, directory, Duration.ofMinutes(5)),
            (address, method, request, timeout) -> {
              throw new IOException("voter " + address + " is down");
            },
            state)) {
      follower.getGate().overrideQuorum();
      follower.getGate().updateFloor(follower.getStatus(), List.of());
      assertThat(appendCommands(follower, "a", 1, -1, 7)).isEqualTo(AppendResult.SUCCESS);

      assertThat(appendCommands(follower, "c", 2, 1)).isEqualTo(AppendResult.SUCCESS);

      assertThat(appendCommands(follower, "c", 2, 1, 8, 9)).isEqualTo(AppendResult.SUCCESS);
      await()
          .atMost(RaftCluster.TIMEOUT)
          .untilAsserted(() -> assertThat(state.numbers).containsExactly(8, 9));
    }
  }

  /** Sends {@code numbers} as the entries from index 0. */
  private static AppendResult appendCommands(
      Replica follower, String leaderId, long term, long leaderCommit, int... numbers)
      throws IOException {
    RaftGroupId groupId = RaftGroupId.valueOf(UUID.nameUUIDFromBytes("raceproof".getBytes(UTF_8)));
    AppendEntriesRequestProto request =
        AppendEntriesRequestProto.newBuilder()
            .setServerRequest(
                RaftRpcRequestProto.newBuilder()
                    .setRequestorId(RaftPeerId.valueOf(leaderId).toByteString())
                    .setReplyId(RaftPeerId.valueOf("b").toByteString())
                    .setRaftGroupId(RaftGroupIdProto.newBuilder().setId(groupId.toByteString())))
            .setLeaderTerm(term)
            .setLeaderCommit(leaderCommit)
            .addAllEntries(
                IntStream.range(0, numbers.length)
                    .mapToObj(index -> createEntry(term, index, numbers[index]))
                    .toList())
            .build();
    return AppendEntriesReplyProto.parseFrom(
            follower.handleRequest(PeerMethod.APPEND_ENTRIES, request.toByteArray()))
        .getResult();
  }

  private static LogEntryProto createEntry(long term, int index, int number) {
    return LogEntryProto.newBuilder()
        .setTerm(term)
        .setIndex(index)
        .setStateMachineLogEntry(
            StateMachineLogEntryProto.newBuilder()
                .setClientId(RaftGroupId.randomId().toByteString())
                .setLogData(ProtoUtils.toByteString(new byte[] {(byte) number})))
        .build();
  }
}
