package io.raceproof.controller.raft;

import java.io.IOException;
import java.util.Optional;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;

/**
 * Rejects requests below the {@link RecoveryGate}'s term floor with a reply in that term, which
 * Ratis then adopts. The peer that reported the floor may never send such a reply, and each
 * election adds only one to a term.
 */
final class TermFloorReplies {
  private TermFloorReplies() {}

  /** Returns a transport that answers this node's own vote requests below the floor. */
  static PeerTransport interceptVoteRequests(PeerTransport transport, RecoveryGate gate) {
    return (address, method, body, timeout) -> {
      if (method == PeerMethod.REQUEST_VOTE) {
        RequestVoteRequestProto request = RequestVoteRequestProto.parseFrom(body);
        long termFloor = gate.getTermFloor();
        if (request.getCandidateTerm() < termFloor) {
          return RequestVoteReplyProto.newBuilder()
              .setServerReply(createRejection(request.getServerRequest()))
              .setTerm(termFloor)
              .build()
              .toByteArray();
        }
      }
      return transport.sendRequest(address, method, body, timeout);
    };
  }

  /** Returns the reply to an {@code APPEND_ENTRIES} request, if its leader is below the floor. */
  static Optional<byte[]> findLeaderRejection(byte[] body, long localTerm, long termFloor)
      throws IOException {
    if (localTerm >= termFloor) {
      // Ratis replies in the local term.
      return Optional.empty();
    }
    AppendEntriesRequestProto request = AppendEntriesRequestProto.parseFrom(body);
    return request.getLeaderTerm() >= termFloor
        ? Optional.empty()
        : Optional.of(
            AppendEntriesReplyProto.newBuilder()
                .setServerReply(createRejection(request.getServerRequest()))
                .setResult(AppendEntriesReplyProto.AppendResult.NOT_LEADER)
                .setTerm(termFloor)
                .build()
                .toByteArray());
  }

  private static RaftRpcReplyProto createRejection(RaftRpcRequestProto request) {
    return RaftRpcReplyProto.newBuilder()
        .setRequestorId(request.getRequestorId())
        .setReplyId(request.getReplyId())
        .setRaftGroupId(request.getRaftGroupId())
        .setCallId(request.getCallId())
        .build();
  }
}
