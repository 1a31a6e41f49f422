package io.raceproof.agent.context;

import io.raceproof.emitter.DeferredEvent;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.MessageLink;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.redaction.Redactor;
import java.util.List;

/** The parts of an event that a hook supplies, after redaction. */
public record EventContent(Operation operation, List<Access> accesses, List<MessageLink> messages)
    implements ContentSource {
  public EventContent(Operation operation) {
    this(operation, List.of(), List.of());
  }

  static EventContent ofRuntimeRecord(Bytes content) {
    return new EventContent(
        new Operation(Protocol.RUNTIME, "", content, Bytes.EMPTY, Completion.REPLIED));
  }

  @Override
  public EventContent createContent(Redactor redactor) {
    return this;
  }

  @Override
  public long estimateBytes() {
    return DeferredEvent.measureContent(operation, accesses);
  }
}
