package io.raceproof.replay.host;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.image.ImageRequest;
import java.util.List;

/** What a {@link SandboxHost} sends to its worker. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "message")
@JsonSubTypes({
  @JsonSubTypes.Type(HostReply.class),
  @JsonSubTypes.Type(HostMessage.ReaderQuery.class),
  @JsonSubTypes.Type(HostMessage.ImageQuery.class),
  @JsonSubTypes.Type(HostMessage.ChunkQuery.class)
})
public sealed interface HostMessage
    permits HostReply, HostMessage.ReaderQuery, HostMessage.ImageQuery, HostMessage.ChunkQuery {
  /** Interrupts a job until the worker sends {@link HostRequest.SupplyReaders}. */
  record ReaderQuery(List<Resource> keys) implements HostMessage {}

  /** Interrupts a job until the worker sends {@link HostRequest.SupplyImage}. */
  record ImageQuery(ImageRequest image) implements HostMessage {}

  /** Asks for a part of a file that a {@link HostRequest.ReplaceBuilds} lists. */
  record ChunkQuery(String path, long offset) implements HostMessage {}
}
