package io.raceproof.replay.worker;

import io.raceproof.protocol.cluster.DeployedBuild;
import io.raceproof.protocol.config.ServiceEntry;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.image.BuildId;
import io.raceproof.protocol.image.ImageEntry;
import io.raceproof.protocol.image.ImageName;
import io.raceproof.protocol.image.ImageRequest;
import io.raceproof.protocol.image.ImageStore;
import io.raceproof.protocol.io.PrivateFiles;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.replay.host.HostRequest;
import io.raceproof.replay.host.RecordedBuilds;
import io.raceproof.sandbox.build.BuildSelector;
import io.raceproof.sandbox.build.SelectedBuild;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The images of one catalog, as a worker supplies them to its sandboxes. */
record WorkerImages(@Nullable ImageStore store, Map<String, ServiceEntry> catalog) {
  static final String REGISTRY_REMEDY = "repeat the replay once the registry answers";

  /** Returns what a sandbox must see of the cache. */
  List<Path> createSharedDirectories() throws IOException {
    return store == null || catalog.values().stream().allMatch(entry -> entry.image() == null)
        ? List.of()
        : List.of(PrivateFiles.createDirectory(store.getDirectory()));
  }

  /**
   * Pulls what {@code request} probably needs, so that no pull counts toward its timeout. A failure
   * is left to the replay, which may not need that image.
   */
  void pullImages(HostRequest request) {
    if (store == null) {
      return;
    }
    Set<ImageRequest> requests = new HashSet<>();
    Set<String> currentServices = new HashSet<>(request.listServices());
    RecordedBuilds.listBuilds(request)
        .forEach(
            (origin, build) -> {
              currentServices.remove(origin.service());
              requests.add(new ImageRequest(origin.service(), build.qualifier(), Set.of()));
            });
    currentServices.forEach(service -> requests.add(new ImageRequest(service, "", Set.of())));
    requests.removeIf(image -> findEntry(image.service()).isEmpty());
    requests.parallelStream().forEach(this::answerQuery);
  }

  HostRequest.SupplyImage answerQuery(ImageRequest request) {
    Optional<ImageEntry> entry = findEntry(request.service());
    try {
      return new HostRequest.SupplyImage(
          store == null || entry.isEmpty()
              ? null
              : store.findImage(entry.get().name(), request).orElse(null),
          null);
    } catch (SandboxException e) {
      return new HostRequest.SupplyImage(null, e.toVerdict());
    } catch (IOException e) {
      return new HostRequest.SupplyImage(
          null, new Verdict.Inconclusive(String.valueOf(e.getMessage()), REGISTRY_REMEDY));
    }
  }

  Map<String, Long> extendFingerprints(
      Map<String, Long> fingerprints, Collection<Origin> recorded) {
    return store == null ? fingerprints : store.extendFingerprints(fingerprints, catalog, recorded);
  }

  /**
   * Lists the recorded builds of {@code candidate} that are not current. A stubbed service counts,
   * because its recorded replies may be what allows the race.
   */
  List<DeployedBuild> listPinnedBuilds(Candidate candidate, Set<SelectedBuild> selections) {
    return RecordedBuilds.listOrigins(candidate).stream()
        .map(DeployedBuild::of)
        .distinct()
        .filter(build -> !isCurrent(build, selections))
        .toList();
  }

  /**
   * Lists the live builds that a rerun took as current, although a restart of another instance
   * would make that one's image current.
   */
  List<DeployedBuild> listUnstableBuilds(Set<SelectedBuild> selections) {
    return selections.stream()
        .filter(selected -> selected.recorded().equals(BuildSelector.CURRENT))
        .map(SelectedBuild::service)
        .flatMap(
            service ->
                findEntry(service)
                    .flatMap(
                        entry ->
                            store == null
                                ? Optional.empty()
                                : store.findUnstableBuild(service, entry.name()))
                    .map(build -> new DeployedBuild(service, build))
                    .stream())
        .toList();
  }

  /** A failed lookup pins the build, so that no rerun on another one clears it. */
  private boolean isCurrent(DeployedBuild build, Set<SelectedBuild> selections) {
    BuildId recorded = BuildId.parse(build.buildDigest());
    Optional<SelectedBuild> selected =
        selections.stream()
            .filter(
                each -> each.service().equals(build.service()) && each.recorded().equals(recorded))
            .findFirst();
    Optional<ImageEntry> entry = findEntry(build.service());
    if (store == null
        || entry.isEmpty()
        || (selected.isEmpty() && recorded.qualifier().isEmpty())) {
      return selected.filter(SelectedBuild::otherBuild).isEmpty();
    }
    ImageName name = entry.get().name();
    try {
      return store
          .findCurrentDigest(build.service(), name)
          .equals(
              selected.isPresent()
                  ? selected.map(SelectedBuild::imageDigest)
                  : store.findCurrentDigest(
                      build.service(), name.withQualifier(recorded.qualifier())));
    } catch (IOException failedLookup) {
      return false;
    }
  }

  private Optional<ImageEntry> findEntry(String service) {
    return Optional.ofNullable(catalog.get(service)).map(ServiceEntry::image);
  }
}
