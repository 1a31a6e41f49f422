package io.raceproof.replay.host;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.raceproof.protocol.event.Resource;
import java.util.List;

/** What a {@link SandboxHost} sends to its worker. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "message")
@JsonSubTypes({
  @JsonSubTypes.Type(HostReply.class),
  @JsonSubTypes.Type(HostMessage.ReaderQuery.class)
})
public sealed interface HostMessage permits HostReply, HostMessage.ReaderQuery {
  /** Interrupts a job until the worker sends {@link HostRequest.SupplyReaders}. */
  record ReaderQuery(List<Resource> keys) implements HostMessage {}
}
