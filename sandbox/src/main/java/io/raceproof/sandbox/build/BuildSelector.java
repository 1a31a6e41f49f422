package io.raceproof.sandbox.build;

import io.raceproof.protocol.config.ServiceEntry;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.gate.AgentMessage;
import io.raceproof.protocol.image.BuildId;
import io.raceproof.protocol.image.ImageName;
import io.raceproof.protocol.image.ImageRequest;
import io.raceproof.protocol.image.UnpackedImage;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Chooses the build for each origin of a job.
 *
 * <p>An origin that the job lists gets the build that it was recorded on. Only a running process
 * tells which classes a build holds, so the choice is the likeliest build that is not known to hold
 * other ones, and it changes when {@link #addProcess} disproves it. Any other origin of a listed
 * service, such as a reader's, gets the build of the last listed one. The remaining origins get the
 * catalog's current build. Thread-safe.
 */
public final class BuildSelector {
  /** Stands for the catalog's current build. */
  public static final BuildId CURRENT = new BuildId("", "");

  private final Map<String, ServiceEntry> catalog;
  private final ImageSource images;
  private final Map<ServiceBuild, String> classDigests = new HashMap<>();
  private final Map<ServiceBuild, List<Path>> classPaths = new HashMap<>();

  /** Holds for one job, so that a tag that moves meanwhile has no effect on it. */
  private final Map<Choice, ServiceBuild> selections = new HashMap<>();

  private final Map<String, BuildId> buildsByService = new HashMap<>();
  private final Map<Origin, BuildId> buildsByOrigin = new HashMap<>();

  private record Choice(String service, BuildId recorded) {}

  public BuildSelector(Map<String, ServiceEntry> catalog, ImageSource images) {
    this.catalog = catalog;
    this.images = images;
  }

  /** {@code recordedBuilds} maps the origins that do not get the current build to theirs. */
  public synchronized void beginJob(Map<Origin, BuildId> recordedBuilds) {
    selections.clear();
    buildsByService.clear();
    buildsByOrigin.clear();
    recordedBuilds.forEach(
        (origin, build) -> {
          buildsByService.put(origin.service(), build);
          buildsByOrigin.put(toBuildKey(origin), build);
        });
  }

  public synchronized ServiceBuild selectBuild(Origin origin) {
    BuildId recorded = buildsByOrigin.get(toBuildKey(origin));
    return recorded == null
        ? selectBuild(origin.service())
        : obtainSelection(new Choice(origin.service(), recorded));
  }

  /** Returns the build for a process of {@code service} that stands for no origin. */
  public synchronized ServiceBuild selectBuild(String service) {
    return obtainSelection(new Choice(service, buildsByService.getOrDefault(service, CURRENT)));
  }

  /** Records what the agent of a process of {@code build} has reported. */
  public synchronized void addProcess(ServiceBuild build, AgentMessage.Hello hello) {
    classDigests.put(build, hello.buildDigest());
    build
        .findContainer()
        .ifPresent(
            container -> classPaths.put(build, container.locateClassPath(hello.classPath())));
  }

  /**
   * Forgets what the processes of {@code service} have reported, because its files have changed.
   */
  public synchronized void forgetService(String service) {
    classDigests.keySet().removeIf(build -> build.service().equals(service));
    classPaths.keySet().removeIf(build -> build.service().equals(service));
  }

  /** Replaces the choices that have been disproved, and returns whether any has changed. */
  public synchronized boolean reviseSelections() {
    boolean changed = false;
    for (Map.Entry<Choice, ServiceBuild> selection : selections.entrySet()) {
      if (isDisproved(selection.getKey(), selection.getValue())) {
        ServiceBuild next = findBuild(selection.getKey());
        changed |= !selection.setValue(next).equals(next);
      }
    }
    return changed;
  }

  /** Returns the class paths, as the sandbox sees them, of the images that this job has started. */
  public synchronized List<Path> listClassPaths() {
    return selections.values().stream()
        .flatMap(build -> classPaths.getOrDefault(build, List.of()).stream())
        .toList();
  }

  public synchronized List<SelectedBuild> listSelections() {
    List<SelectedBuild> selected = new ArrayList<>();
    selections.forEach(
        (choice, build) -> {
          UnpackedImage image = build.image();
          selected.add(
              new SelectedBuild(
                  choice.service,
                  choice.recorded,
                  image == null ? null : image.digest(),
                  !build.entry().equals(catalog.get(choice.service))));
        });
    return selected;
  }

  /**
   * Returns a doubt if this job asked for a recorded build that the catalog lacks, and ran another.
   * An image's digest needs no check of its classes.
   */
  public synchronized Optional<Verdict.Inconclusive> findMissingBuild() {
    return selections.entrySet().stream()
        .filter(selection -> isDisproved(selection.getKey(), selection.getValue()))
        .map(Map.Entry::getKey)
        .filter(choice -> !ImageName.isDigest(choice.recorded.qualifier()))
        .findFirst()
        .map(
            choice ->
                new Verdict.Inconclusive(
                    "The catalog has no build of "
                        + choice.service
                        + " with the recorded digest "
                        + choice.recorded.format(),
                    "add that build to `services." + choice.service + ".other_builds`"));
  }

  /** A second instance that a replay adds has another id, but its model's build. */
  private static Origin toBuildKey(Origin origin) {
    return new Origin(0, origin.service(), "", origin.buildDigest());
  }

  private ServiceBuild obtainSelection(Choice choice) {
    return selections.computeIfAbsent(choice, this::findBuild);
  }

  /** If every build is disproved, returns the likeliest, whose digest the replay then reports. */
  private ServiceBuild findBuild(Choice choice) {
    ServiceEntry catalogEntry = catalog.get(choice.service);
    if (catalogEntry == null) {
      throw new SandboxException(
          "service " + choice.service + " is not in the catalog",
          "add `services." + choice.service + ".command` or `image` to the configuration");
    }
    List<ServiceBuild> disproved = new ArrayList<>();
    for (ServiceEntry entry : catalogEntry.listBuilds()) {
      Optional<ServiceBuild> build = findBuild(choice, entry, disproved);
      if (build.isPresent()) {
        return build.get();
      }
    }
    return disproved.stream()
        .findFirst()
        .orElseThrow(
            () ->
                new SandboxException(
                    "this sandbox has no image of service " + choice.service,
                    "replay it with `raceproof replay` or on a sandbox worker"));
  }

  private Optional<ServiceBuild> findBuild(
      Choice choice, ServiceEntry entry, List<ServiceBuild> disproved) {
    Set<String> excludedDigests = new HashSet<>();
    String qualifier = choice.recorded.qualifier();
    while (true) {
      UnpackedImage image = null;
      if (entry.image() != null) {
        image =
            images
                .findImage(new ImageRequest(choice.service, qualifier, excludedDigests))
                .orElse(null);
        if (image == null) {
          return Optional.empty();
        }
      }
      ServiceBuild build = new ServiceBuild(choice.service, entry, image);
      if (!isDisproved(choice, build)) {
        return Optional.of(build);
      }
      disproved.add(build);
      if (image == null || ImageName.isDigest(qualifier) || !excludedDigests.add(image.digest())) {
        return Optional.empty();
      }
    }
  }

  private boolean isDisproved(Choice choice, ServiceBuild build) {
    String expected = choice.recorded.classDigest();
    return !expected.isEmpty() && !classDigests.getOrDefault(build, expected).equals(expected);
  }
}
