package io.raceproof.images;

import io.raceproof.protocol.codec.Hashing;
import io.raceproof.protocol.config.ServiceEntry;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.image.BuildId;
import io.raceproof.protocol.image.ImageEntry;
import io.raceproof.protocol.image.ImageName;
import io.raceproof.protocol.image.ImageRequest;
import io.raceproof.protocol.image.ImageStore;
import io.raceproof.protocol.image.UnpackedImage;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Clock;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Decides which image of a repository a replay gets.
 *
 * <p>A service's <em>current</em> image is the one that its catalog entry's tag or digest names.
 * Without either, it is the one that the most recently started instance reported, or else the
 * repository's default tag.
 */
public final class CatalogImages implements ImageStore {
  public static final long DEFAULT_CACHE_BYTES = 20L << 30;

  /** A rollout under one tag leaves instances of its earlier digests running. */
  private static final int MAX_DIGESTS_PER_TAG = 4;

  private final ImageCache cache;

  /** The digests that each tag has named, latest first. */
  private final Map<ImageName, List<String>> digestsByTag = new ConcurrentHashMap<>();

  /** Is empty while a worker awaits the controller's first list. */
  private volatile Optional<Map<String, List<String>>> liveBuilds = Optional.of(Map.of());

  /** {@code dockerConfigFile} need not exist. */
  public CatalogImages(Path cacheDirectory, long maxCacheBytes, Path dockerConfigFile) {
    this(
        new ImageCache(
            cacheDirectory.toAbsolutePath(), maxCacheBytes, dockerConfigFile, Clock.systemUTC()));
  }

  CatalogImages(ImageCache cache) {
    this.cache = cache;
  }

  /** Returns where {@code docker login} stores credentials. */
  public static Path getDockerConfigFile() {
    String directory = System.getenv().getOrDefault("DOCKER_CONFIG", "");
    String home = System.getenv().getOrDefault("HOME", System.getProperty("user.home"));
    return (directory.isEmpty() ? Path.of(home, ".docker") : Path.of(directory))
        .resolve("config.json")
        .toAbsolutePath();
  }

  @Override
  public Path getDirectory() {
    return cache.getDirectory();
  }

  @Override
  public Optional<UnpackedImage> findImage(ImageName catalogName, ImageRequest request)
      throws IOException {
    ImageName name =
        request.qualifier().isEmpty()
            ? requireCurrentName(request.service(), catalogName)
            : catalogName.withQualifier(request.qualifier());
    try {
      // Other classes than the recorded ones suggest that the tag has moved.
      if (listDigests(name).isEmpty() || !request.excludedDigests().isEmpty()) {
        refreshTag(name);
      }
      for (String digest : listDigests(name)) {
        if (!request.excludedDigests().contains(digest)) {
          return Optional.of(cache.obtainImage(name.withQualifier(digest)));
        }
      }
      return Optional.empty();
    } catch (ImageException e) {
      throw new SandboxException(describeFailure(request.service(), name, e), e.getRemedy());
    } catch (IOException e) {
      throw new IOException(describeFailure(request.service(), name, e), e);
    }
  }

  @Override
  public Optional<String> findCurrentDigest(String service, ImageName catalogName)
      throws IOException {
    ImageName current = requireCurrentName(service, catalogName);
    if (findUnstableBuild(service, catalogName).isPresent()) {
      return Optional.empty();
    }
    if (listDigests(current).isEmpty()) {
      refreshTag(current);
    }
    return findDigest(current);
  }

  @Override
  public Optional<String> findUnstableBuild(String service, ImageName catalogName) {
    return catalogName.qualifier().isEmpty() && Set.copyOf(listLiveQualifiers(service)).size() > 1
        ? streamImageBuilds(service).reduce((earlier, later) -> later)
        : Optional.empty();
  }

  private ImageName requireCurrentName(String service, ImageName catalogName) throws IOException {
    if (catalogName.qualifier().isEmpty() && liveBuilds.isEmpty()) {
      throw new IOException("the controller has not yet listed the builds of service " + service);
    }
    return getCurrentName(service, catalogName);
  }

  /**
   * A fingerprint also changes when the last process of another image ends, so that a report that
   * needed that image is then rerun on the current one.
   */
  @Override
  public Map<String, Long> extendFingerprints(
      Map<String, Long> fingerprints,
      Map<String, ServiceEntry> catalog,
      Collection<Origin> recordedOrigins) {
    Map<String, Long> extended = new TreeMap<>();
    boolean hasLiveBuilds = liveBuilds.isPresent();
    fingerprints.forEach(
        (service, fingerprint) -> {
          ImageEntry image =
              Optional.ofNullable(catalog.get(service)).map(ServiceEntry::image).orElse(null);
          if (image == null) {
            extended.put(service, fingerprint);
            return;
          }
          ImageName current = getCurrentName(service, image.name());
          findDigest(current)
              .filter(digest -> hasLiveBuilds)
              .map(digest -> digest + hasOtherImage(service, current, digest, recordedOrigins))
              .map(state -> Hashing.combineHashes(fingerprint, Hashing.hashText(state)))
              .ifPresent(hash -> extended.put(service, hash));
        });
    return extended;
  }

  ImageCache getCache() {
    return cache;
  }

  /**
   * {@code buildsByService} holds the live instances' builds, in the order of their first start.
   */
  void setLiveBuilds(Map<String, List<String>> buildsByService) {
    liveBuilds = Optional.of(buildsByService);
  }

  /**
   * Until the next {@link #setLiveBuilds}, no image has a fingerprint, and only a tag or digest
   * names a current one.
   */
  void clearLiveBuilds() {
    liveBuilds = Optional.empty();
  }

  ImageName getCurrentName(String service, ImageName catalogName) {
    List<String> qualifiers = listLiveQualifiers(service);
    return catalogName.qualifier().isEmpty() && !qualifiers.isEmpty()
        ? catalogName.withQualifier(qualifiers.get(qualifiers.size() - 1))
        : catalogName;
  }

  /** Returns whether the tag now names another digest than before. */
  boolean refreshTag(ImageName name) throws IOException {
    if (ImageName.isDigest(name.qualifier())) {
      return false;
    }
    Optional<String> previous = findDigest(name);
    String digest = cache.resolveTag(name);
    digestsByTag.merge(
        name,
        List.of(digest),
        (earlier, latest) ->
            Stream.concat(latest.stream(), earlier.stream())
                .distinct()
                .limit(MAX_DIGESTS_PER_TAG)
                .toList());
    return previous.filter(known -> !known.equals(digest)).isPresent();
  }

  void retainTags(Collection<ImageName> tags) {
    digestsByTag.keySet().retainAll(tags);
  }

  static String describeFailure(String service, ImageName name, IOException failure) {
    return "cannot use the image %s of service %s: %s"
        .formatted(name, service, failure.getMessage());
  }

  private boolean hasOtherImage(
      String service, ImageName current, String digest, Collection<Origin> recordedOrigins) {
    List<String> qualifiers = new ArrayList<>(listLiveQualifiers(service));
    recordedOrigins.stream()
        .filter(origin -> origin.service().equals(service))
        .forEach(origin -> qualifiers.add(BuildId.parse(origin.buildDigest()).qualifier()));
    return !List.of("", digest, current.qualifier()).containsAll(qualifiers);
  }

  private List<String> listLiveQualifiers(String service) {
    return streamImageBuilds(service).map(build -> BuildId.parse(build).qualifier()).toList();
  }

  private Stream<String> streamImageBuilds(String service) {
    return liveBuilds.orElse(Map.of()).getOrDefault(service, List.of()).stream()
        .filter(build -> !BuildId.parse(build).qualifier().isEmpty());
  }

  private Optional<String> findDigest(ImageName name) {
    return listDigests(name).stream().findFirst();
  }

  private List<String> listDigests(ImageName name) {
    return ImageName.isDigest(name.qualifier())
        ? List.of(name.qualifier())
        : digestsByTag.getOrDefault(name, List.of());
  }
}
