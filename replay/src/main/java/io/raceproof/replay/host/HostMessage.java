package io.raceproof.replay.host;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.finding.Proof;
import io.raceproof.protocol.image.ImageRequest;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.replay.proof.DismissalStore;
import java.util.List;

/** What a {@link SandboxHost} sends to its worker. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "message")
@JsonSubTypes({
  @JsonSubTypes.Type(HostReply.class),
  @JsonSubTypes.Type(HostMessage.ReaderQuery.class),
  @JsonSubTypes.Type(HostMessage.ImageQuery.class),
  @JsonSubTypes.Type(HostMessage.ChunkQuery.class),
  @JsonSubTypes.Type(HostMessage.DismissalQuery.class),
  @JsonSubTypes.Type(HostMessage.Yield.class),
  @JsonSubTypes.Type(HostMessage.NewDismissal.class),
  @JsonSubTypes.Type(HostMessage.EarlyProof.class)
})
public sealed interface HostMessage
    permits HostReply,
        HostMessage.ReaderQuery,
        HostMessage.ImageQuery,
        HostMessage.ChunkQuery,
        HostMessage.DismissalQuery,
        HostMessage.Yield,
        HostMessage.NewDismissal,
        HostMessage.EarlyProof {
  /** Interrupts a job until the worker sends {@link HostRequest.SupplyReaders}. */
  record ReaderQuery(List<Resource> keys) implements HostMessage {}

  /** Interrupts a job until the worker sends {@link HostRequest.SupplyImage}. */
  record ImageQuery(ImageRequest image) implements HostMessage {}

  /** Asks for a part of a file that a {@link HostRequest.ReplaceBuilds} lists. */
  record ChunkQuery(String path, long offset) implements HostMessage {}

  /** Interrupts a job until the worker sends {@link HostRequest.SupplyDismissal}. */
  record DismissalQuery(long planHash) implements HostMessage {}

  /** Interrupts a job until the worker sends {@link HostRequest.Resume}. */
  record Yield() implements HostMessage {}

  /** Gets no answer. It is sent at once, because the job may be preempted in a later search. */
  record NewDismissal(long planHash, DismissalStore.Dismissal dismissal) implements HostMessage {}

  /** Gets no answer. The job's verdict will be this proof of {@code candidate}, minimized. */
  record EarlyProof(Proof proof, Candidate candidate) implements HostMessage {}
}
