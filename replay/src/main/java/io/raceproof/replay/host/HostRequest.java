package io.raceproof.replay.host;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.raceproof.protocol.cluster.DeployedBuild;
import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.config.ServiceEntry;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.finding.Bundle;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.image.UnpackedImage;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.replay.proof.DismissalStore;
import io.raceproof.replay.proof.ProvenCauses;
import io.raceproof.sandbox.archive.ClassArchive;
import io.raceproof.sandbox.redeploy.BuildManifest;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A job that a worker sends to its {@link SandboxHost}. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "request")
@JsonSubTypes({
  @JsonSubTypes.Type(HostRequest.ProveCandidate.class),
  @JsonSubTypes.Type(HostRequest.RerunBundle.class),
  @JsonSubTypes.Type(HostRequest.CheckService.class),
  @JsonSubTypes.Type(HostRequest.SupplyReaders.class),
  @JsonSubTypes.Type(HostRequest.SupplyImage.class),
  @JsonSubTypes.Type(HostRequest.SupplyChunk.class),
  @JsonSubTypes.Type(HostRequest.ReplaceBuilds.class),
  @JsonSubTypes.Type(HostRequest.SupplyDismissal.class),
  @JsonSubTypes.Type(HostRequest.Resume.class),
  @JsonSubTypes.Type(HostRequest.SetArchives.class)
})
public sealed interface HostRequest {
  /** Lists the services that the request may start, apart from readers that it has yet to find. */
  default Set<String> listServices() {
    if (this instanceof ProveCandidate prove) {
      return prove.candidate().getBuildDigests().keySet();
    }
    if (this instanceof RerunBundle rerun) {
      Set<String> services = new HashSet<>(rerun.bundle().candidate().getBuildDigests().keySet());
      services.addAll(rerun.bundle().proof().listServices());
      return services;
    }
    return this instanceof CheckService check ? Set.of(check.service()) : Set.of();
  }

  record ProveCandidate(Candidate candidate, Declarations declarations, ProvenCauses provenCauses)
      implements HostRequest {}

  /**
   * The origins with one of {@code recordedBuilds} run the bundle's build, and the others the
   * catalog's current one.
   */
  record RerunBundle(
      Bundle bundle,
      Declarations declarations,
      List<DeployedBuild> recordedBuilds,
      List<String> acceptedOutcomeIds)
      implements HostRequest {}

  /** Answers a {@link HostMessage.ReaderQuery}. */
  record SupplyReaders(List<Trace> traces, Verdict.@Nullable Inconclusive failure)
      implements HostRequest {}

  /** Answers a {@link HostMessage.ImageQuery}. */
  record SupplyImage(@Nullable UnpackedImage image, Verdict.@Nullable Inconclusive failure)
      implements HostRequest {}

  /** Answers a {@link HostMessage.ChunkQuery}. */
  record SupplyChunk(String base64) implements HostRequest {}

  /** A reply with a verdict says why the host cannot run the new builds, and must be replaced. */
  record ReplaceBuilds(
      Map<String, ServiceEntry> catalog, Set<String> services, BuildManifest manifest)
      implements HostRequest {}

  /** Answers a {@link HostMessage.DismissalQuery}. */
  record SupplyDismissal(DismissalStore.@Nullable Dismissal dismissal) implements HostRequest {}

  /** Answers a {@link HostMessage.Yield}. */
  record Resume() implements HostRequest {}

  record CheckService(String service) implements HostRequest {}

  record SetArchives(Map<String, ClassArchive> archivesByService) implements HostRequest {}
}
