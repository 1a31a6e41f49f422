package io.raceproof.images;

import io.raceproof.protocol.config.ServiceEntry;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.image.BuildId;
import io.raceproof.protocol.image.ImageEntry;
import io.raceproof.protocol.image.ImageName;
import io.raceproof.protocol.image.ImageRequest;
import java.io.IOException;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a worker's images ahead of its replays: follows the catalog's tags, and pulls a build when
 * it first reports. Each public method has its own periodic thread, so that a long pull delays no
 * fingerprint.
 */
public final class ImagePrefetcher {
  /** The interval of {@link #refreshNextTag}, which bounds the load on the registries. */
  public static final Duration LOOKUP_INTERVAL = Duration.ofMillis(250);

  private static final Duration MIN_TAG_INTERVAL = Duration.ofSeconds(5);
  private static final Duration PULL_RETRY_INTERVAL = Duration.ofSeconds(30);

  /** A job that waits for an image holds a slot, which another service's job could use. */
  private static final Duration PULL_TIMEOUT = Duration.ofSeconds(60);

  private static final Logger LOG = LoggerFactory.getLogger(ImagePrefetcher.class);

  private final CatalogImages images;
  private final Supplier<Map<String, ServiceEntry>> catalog;
  private final Clock clock;

  /** Confined to the thread of {@link #refreshNextTag}. */
  private final Map<ImageName, Instant> lookupTimes = new HashMap<>();

  /** When each live build may be pulled next. Confined to the thread of {@link #pullNewBuilds}. */
  private final Map<LiveBuild, Instant> pullTimes = new HashMap<>();

  private final Map<ImageName, String> lastFailures = new ConcurrentHashMap<>();
  private volatile Map<String, List<String>> liveBuilds = Map.of();

  /** The builds that ran before this worker. They may not fit into the cache together. */
  private volatile Optional<Map<String, List<String>>> initialBuilds = Optional.empty();

  private record LiveBuild(String service, String build, ImageName name) {}

  public ImagePrefetcher(
      CatalogImages images, Supplier<Map<String, ServiceEntry>> catalog, Clock clock) {
    this.images = images;
    this.catalog = catalog;
    this.clock = clock;
    images.clearLiveBuilds();
    images.getCache().setPullTimeout(PULL_TIMEOUT);
  }

  /**
   * {@code buildsByService} holds the live instances' builds, in the order of their first start.
   */
  public void setLiveBuilds(Map<String, List<String>> buildsByService) {
    initialBuilds = initialBuilds.or(() -> Optional.of(buildsByService));
    liveBuilds = buildsByService;
    images.setLiveBuilds(buildsByService);
  }

  public boolean hasImages() {
    return !listCatalogNames().isEmpty();
  }

  /** Resolves the current or live tag that has waited longest. */
  public void refreshNextTag() {
    Map<ImageName, String> services = new HashMap<>();
    listCatalogNames()
        .forEach((service, name) -> services.put(images.getCurrentName(service, name), service));
    listLiveBuilds().forEach(build -> services.put(build.name, build.service));
    if (lookupTimes.keySet().retainAll(services.keySet())) {
      images.retainTags(services.keySet());
      lastFailures.keySet().retainAll(services.keySet());
    }
    Instant now = clock.instant();
    services.keySet().stream()
        .filter(name -> !ImageName.isDigest(name.qualifier()))
        .filter(name -> !getLookupTime(name).plus(MIN_TAG_INTERVAL).isAfter(now))
        .min(Comparator.comparing(this::getLookupTime))
        .ifPresent(
            name -> {
              lookupTimes.put(name, now);
              try {
                if (images.refreshTag(name)) {
                  LOG.info("The tag of {} names a new image", name);
                }
                lastFailures.remove(name);
              } catch (IOException e) {
                logFailure(
                    name, CatalogImages.describeFailure(services.getOrDefault(name, ""), name, e));
              }
            });
  }

  /** Pulls the images of the builds that have not been pulled since they first reported. */
  public void pullNewBuilds() throws IOException {
    images.getCache().resumeEviction();
    List<LiveBuild> builds = listLiveBuilds();
    pullTimes.keySet().retainAll(Set.copyOf(builds));
    for (LiveBuild build : builds) {
      if (pullTimes.getOrDefault(build, Instant.MIN).isAfter(clock.instant())) {
        continue;
      }
      pullTimes.put(build, Instant.MAX);
      if (isInitial(build) && images.getCache().isHalfFull()) {
        continue;
      }
      try {
        images.refreshTag(build.name);
        images.findImage(build.name, new ImageRequest(build.service, "", Set.of()));
        LOG.info("The image {} of service {} is ready", build.name, build.service);
      } catch (IOException | SandboxException e) {
        pullTimes.put(build, clock.instant().plus(PULL_RETRY_INTERVAL));
        logFailure(build.name, "cannot prefetch " + build.name + ": " + e.getMessage());
      }
    }
  }

  private boolean isInitial(LiveBuild build) {
    return initialBuilds
        .orElse(Map.of())
        .getOrDefault(build.service, List.of())
        .contains(build.build);
  }

  private Instant getLookupTime(ImageName name) {
    return lookupTimes.getOrDefault(name, Instant.EPOCH);
  }

  private List<LiveBuild> listLiveBuilds() {
    return listCatalogNames().entrySet().stream()
        .flatMap(
            entry ->
                liveBuilds.getOrDefault(entry.getKey(), List.of()).stream()
                    .map(build -> describeBuild(entry.getKey(), build, entry.getValue())))
        .toList();
  }

  private LiveBuild describeBuild(String service, String build, ImageName catalogName) {
    String qualifier = BuildId.parse(build).qualifier();
    return new LiveBuild(
        service,
        build,
        qualifier.isEmpty()
            ? images.getCurrentName(service, catalogName)
            : catalogName.withQualifier(qualifier));
  }

  private Map<String, ImageName> listCatalogNames() {
    Map<String, ImageName> names = new LinkedHashMap<>();
    catalog
        .get()
        .forEach(
            (service, entry) -> {
              ImageEntry image = entry.image();
              if (image != null) {
                names.put(service, image.name());
              }
            });
    return names;
  }

  private void logFailure(ImageName name, String description) {
    if (!description.equals(lastFailures.put(name, description))) {
      LOG.warn("{}", description);
    }
  }
}
