package io.raceproof.replay.host;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.finding.Bundle;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.replay.proof.ProvenCauses;
import io.raceproof.sandbox.archive.ClassArchive;
import java.util.Map;

/** A job that a worker sends to its {@link SandboxHost}. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "request")
@JsonSubTypes({
  @JsonSubTypes.Type(HostRequest.ProveCandidate.class),
  @JsonSubTypes.Type(HostRequest.RerunBundle.class),
  @JsonSubTypes.Type(HostRequest.CheckService.class),
  @JsonSubTypes.Type(HostRequest.SetArchives.class)
})
public sealed interface HostRequest {
  record ProveCandidate(Candidate candidate, Declarations declarations, ProvenCauses provenCauses)
      implements HostRequest {}

  record RerunBundle(Bundle bundle, Declarations declarations) implements HostRequest {}

  record CheckService(String service) implements HostRequest {}

  record SetArchives(Map<String, ClassArchive> archivesByService) implements HostRequest {}
}
