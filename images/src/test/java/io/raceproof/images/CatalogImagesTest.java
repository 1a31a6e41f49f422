package io.raceproof.images;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raceproof.protocol.config.ServiceEntry;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.image.BuildId;
import io.raceproof.protocol.image.ImageEntry;
import io.raceproof.protocol.image.ImageName;
import io.raceproof.protocol.image.ImageRequest;
import io.raceproof.protocol.image.UnpackedImage;
import io.raceproof.protocol.io.Directories;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CatalogImagesTest extends ImageFixture {
  private CatalogImages images;
  private ImagePrefetcher prefetcher;
  private ImageName catalogName;
  private String first;
  private String second;

  @BeforeEach
  void pushImages() throws IOException {
    first = layout.setTag("v1", addImage(addLayer("app=1")));
    second = layout.setTag("v2", addImage(addLayer("app=2")));
    moveTag("v1");
    catalogName = repository.withQualifier("stable");
    images = new CatalogImages(cache);
    prefetcher = new ImagePrefetcher(images, this::getCatalog, clock);
  }

  @Test
  void reportedTagOrDigestChoosesWithinTheRepository() throws IOException {
    assertThat(findDigest("")).contains(first);
    assertThat(findDigest("v2")).contains(second);
    assertThat(findDigest(second)).contains(second);
    assertThatThrownBy(() -> findDigest("v3"))
        .isInstanceOf(SandboxException.class)
        .hasMessage(
            "cannot use the image "
                + repository
                + ":v3 of service stock: the layout has no tag v3");
    assertThatIllegalArgumentException().isThrownBy(() -> findDigest("sha256:../../other"));
  }

  @ParameterizedTest
  @CsvSource({
    "ab12,ab12,''",
    "ab12:1.4-rc_1,ab12,1.4-rc_1",
    "ab12@other.example.com/tool:1,ab12,''",
    "ab12:5000/tool,ab12,''",
    "ab12@sha256:../x,ab12,''"
  })
  void buildIdHoldsOnlyATagOrDigest(String text, String classDigest, String qualifier) {
    assertThat(BuildId.parse(text)).isEqualTo(new BuildId(classDigest, qualifier));
  }

  @Test
  void otherClassesLeadToTheTagsNewAndEarlierImages() throws IOException {
    assertThat(findDigest("")).contains(first);
    moveTag("v2");

    assertThat(findDigest("", first)).contains(second);
    assertThat(findDigest("", second)).contains(first);
    assertThat(findDigest("", first, second)).isEmpty();
  }

  @Test
  void fingerprintFollowsTheTag() throws IOException {
    prefetcher.setLiveBuilds(Map.of());
    assertThat(getFingerprint()).isEmpty();
    prefetcher.refreshNextTag();
    Optional<Long> before = getFingerprint();

    moveTag("v2");
    advanceClock(Duration.ofSeconds(5));
    prefetcher.refreshNextTag();

    assertThat(before).isPresent();
    assertThat(getFingerprint()).isPresent().isNotEqualTo(before);
  }

  @Test
  void entryWithoutATagFollowsTheRollout() throws IOException {
    catalogName = repository;
    prefetcher.setLiveBuilds(Map.of("stock", List.of("a@" + first, "b@" + second)));
    Optional<Long> duringRollout = getFingerprint();
    assertThat(findDigest("")).contains(second);
    assertThat(images.findCurrentDigest("stock", catalogName)).isEmpty();

    prefetcher.setLiveBuilds(Map.of("stock", List.of("b@" + second)));
    assertThat(images.findCurrentDigest("stock", catalogName)).contains(second);

    assertThat(getFingerprint()).isNotEqualTo(duringRollout);
    assertThat(getFingerprint(new Origin(1, "stock", "pod", "a@" + first)))
        .isEqualTo(duringRollout);
  }

  @Test
  void pullsABuildWhenItFirstReports() throws IOException {
    prefetcher.setLiveBuilds(Map.of());
    prefetcher.setLiveBuilds(Map.of("stock", List.of("b:v2"), "unknown", List.of("a:v1")));

    prefetcher.pullNewBuilds();

    Directories.deleteTree(directory.resolve("layout"));
    assertThat(findDigest("v2")).contains(second);
    assertThatThrownBy(() -> findDigest(first)).hasMessageContaining("does not exist");
  }

  @Test
  void currentImageIsUnknownUntilTheControllerListsTheLiveBuilds() throws IOException {
    prefetcher.refreshNextTag();
    assertThat(getFingerprint()).isEmpty();

    layout.setTag("latest", layout.getManifest("v2"));
    catalogName = repository;
    assertThatThrownBy(() -> findDigest("")).isInstanceOf(IOException.class);
  }

  @Test
  void followsTheTagOfALiveBuildThatIsNotCurrent() throws IOException {
    layout.setTag("canary", layout.getManifest("v1"));
    prefetcher.setLiveBuilds(Map.of("stock", List.of("a:canary")));
    assertThat(findDigest("canary")).contains(first);

    layout.setTag("canary", layout.getManifest("v2"));
    prefetcher.refreshNextTag();
    prefetcher.refreshNextTag();

    assertThat(findDigest("canary")).contains(second);
  }

  private void moveTag(String source) throws IOException {
    layout.setTag("stable", layout.getManifest(source));
  }

  private Optional<String> findDigest(String qualifier, String... excluded) throws IOException {
    return images
        .findImage(catalogName, new ImageRequest("stock", qualifier, Set.of(excluded)))
        .map(UnpackedImage::digest);
  }

  private Optional<Long> getFingerprint(Origin... recorded) {
    return Optional.ofNullable(
        images
            .extendFingerprints(Map.of("stock", 1L), getCatalog(), List.of(recorded))
            .get("stock"));
  }

  private Map<String, ServiceEntry> getCatalog() {
    return Map.of(
        "stock",
        new ServiceEntry(List.of(), Map.of(), "/", null, null, Duration.ZERO, Map.of())
            .withImage(new ImageEntry(catalogName, true, null, Map.of())));
  }
}
