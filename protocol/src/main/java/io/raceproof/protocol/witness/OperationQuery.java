package io.raceproof.protocol.witness;

import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.http.RecordedRequest;

/**
 * Selects a read or call that a replay lacks, among those that its process made for other requests.
 * In production, its result may have come from a cache in that process.
 *
 * @param targetHash the hash of a key, or of a call's method and path
 */
public record OperationQuery(long emitterId, long targetHash) {
  public static OperationQuery ofRead(Origin origin, Resource resource) {
    return new OperationQuery(origin.emitterId(), resource.hashKey());
  }

  public static OperationQuery ofCall(Event call) {
    RecordedRequest request = RecordedRequest.decode(call.operation().request());
    return new OperationQuery(
        call.origin().emitterId(), Hashing.hashText(request.method() + " " + request.getPath()));
  }

  public boolean matches(Event event) {
    if (event.operation().completion() != Completion.REPLIED) {
      return false;
    }
    return event.kind() == EventKind.CALL
        ? equals(ofCall(event))
        : (event.kind() == EventKind.COMMAND
            && event.accesses().stream()
                .anyMatch(
                    access ->
                        access.type() == AccessType.READ
                            && equals(ofRead(event.origin(), access.resource()))));
  }
}
