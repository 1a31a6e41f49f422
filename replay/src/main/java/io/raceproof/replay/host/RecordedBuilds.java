package io.raceproof.replay.host;

import io.raceproof.protocol.cluster.DeployedBuild;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.finding.Bundle;
import io.raceproof.protocol.finding.Proof;
import io.raceproof.protocol.image.BuildId;
import io.raceproof.protocol.image.UnpackedImage;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.sandbox.build.BuildSelector;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Carries builds from a job to its processes, and from those to its proof. */
public final class RecordedBuilds {
  private RecordedBuilds() {}

  /** Returns the origins that {@code request} replays on another build than the current one. */
  public static Map<Origin, BuildId> listBuilds(HostRequest request) {
    Map<Origin, BuildId> builds = new LinkedHashMap<>();
    if (request instanceof HostRequest.ProveCandidate prove) {
      listOrigins(prove.candidate())
          .forEach(origin -> builds.put(origin, BuildId.parse(origin.buildDigest())));
    } else if (request instanceof HostRequest.RerunBundle rerun) {
      Map<Origin, BuildId> bundled = listBundleBuilds(rerun.bundle());
      bundled.forEach(
          (origin, build) -> {
            List<DeployedBuild> requested =
                rerun.recordedBuilds().stream()
                    .filter(each -> each.service().equals(origin.service()))
                    .toList();
            if (requested.contains(DeployedBuild.of(origin))) {
              builds.put(origin, build);
            } else if (bundled.keySet().stream()
                .map(DeployedBuild::of)
                .anyMatch(requested::contains)) {
              builds.put(origin, BuildSelector.CURRENT);
            } else if (!requested.isEmpty()) {
              // Another occurrence than the bundle's has shown the race on this build.
              builds.put(origin, BuildId.parse(requested.get(0).buildDigest()));
            }
          });
    }
    return builds;
  }

  /** Maps the recorded origins to their builds, those that the proof stubbed first. */
  private static Map<Origin, BuildId> listBundleBuilds(Bundle bundle) {
    List<Origin> origins = listOrigins(bundle.candidate());
    Map<Origin, BuildId> live = new LinkedHashMap<>();
    // Only the proof names the digest behind a tag. A reader's origin is not in the candidate.
    for (Origin ran : bundle.proof().liveServices()) {
      live.put(
          origins.stream()
              .filter(
                  origin ->
                      origin.service().equals(ran.service())
                          && origin.emitterId() == ran.emitterId())
              .findFirst()
              .orElse(ran),
          BuildId.parse(ran.buildDigest()));
    }
    List<DeployedBuild> liveBuilds = live.keySet().stream().map(DeployedBuild::of).toList();
    Map<Origin, BuildId> builds = new LinkedHashMap<>();
    origins.stream()
        .filter(origin -> !liveBuilds.contains(DeployedBuild.of(origin)))
        .forEach(origin -> builds.put(origin, BuildId.parse(origin.buildDigest())));
    builds.putAll(live);
    return builds;
  }

  /** Lists the builds of {@code services} in the recording and the proof of {@code bundle}. */
  public static List<DeployedBuild> listServiceBuilds(Bundle bundle, Set<String> services) {
    return Stream.concat(
            listOrigins(bundle.candidate()).stream(), bundle.proof().liveServices().stream())
        .filter(origin -> services.contains(origin.service()))
        .map(DeployedBuild::of)
        .distinct()
        .toList();
  }

  public static List<Origin> listOrigins(Candidate candidate) {
    return candidate.traces().stream()
        .flatMap(trace -> trace.events().stream())
        .map(Event::origin)
        .distinct()
        .toList();
  }

  /** Returns {@code proof} with the digest of the image that each of its processes ran. */
  static Proof addImageDigests(Proof proof, BuildSelector builds) {
    return proof.withLiveServices(
        proof.liveServices().stream().map(origin -> addImageDigest(origin, builds)).toList());
  }

  private static Origin addImageDigest(Origin origin, BuildSelector builds) {
    UnpackedImage image = builds.selectBuild(origin).image();
    return image == null
        ? origin
        : new Origin(
            origin.emitterId(),
            origin.service(),
            origin.instanceId(),
            new BuildId(BuildId.parse(origin.buildDigest()).classDigest(), image.digest())
                .format());
  }
}
