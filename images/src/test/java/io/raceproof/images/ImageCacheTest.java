package io.raceproof.images;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raceproof.protocol.image.ImageName;
import io.raceproof.protocol.image.UnpackedImage;
import io.raceproof.testsupport.ImageLayout.Blob;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ImageCacheTest extends ImageFixture {
  private static final int LAYER_BYTES = (int) (CACHE_BYTES * 3 / 10);

  @Test
  void imagesShareTheirBaseLayer() throws IOException {
    Blob base = addLayer("jre=" + "0".repeat(LAYER_BYTES));
    List<UnpackedImage> images = new ArrayList<>();
    for (int index = 0; index < 10; index++) {
      images.add(obtainAndWait(addImage(base, addLayer("app=" + index))));
      Files.deleteIfExists(layout.getBlobFile(base.digest()));
    }

    assertThat(images)
        .allSatisfy(image -> assertThat(image.getRoot().resolve("jre")).hasSize(LAYER_BYTES));
  }

  @Test
  void evictsTheLeastRecentlyUsedImageThatNoSandboxHasLocked() throws IOException {
    UnpackedImage locked = obtainAndWait(addLargeImage(1));
    UnpackedImage reused = obtainAndWait(addLargeImage(2));
    UnpackedImage unused = obtainAndWait(addLargeImage(3));
    obtainAndWait(addLargeImage(2));

    try (FileChannel channel = FileChannel.open(locked.getLockFile())) {
      channel.lock(0, Long.MAX_VALUE, /* shared= */ true);
      obtainAndWait(addLargeImage(4));
    }

    assertThat(List.of(locked, reused, unused))
        .map(image -> Files.exists(image.getRoot()))
        .containsExactly(true, true, false);
    assertThat(directory.resolve("cache/layers").toFile().list()).hasSize(3);
  }

  @Test
  void keepsTheImagesOfOneJobBeyondTheLimitForAWhile() throws IOException {
    List<UnpackedImage> images = new ArrayList<>();
    for (int index = 0; index < 5; index++) {
      images.add(obtainImage(addLargeImage(index)));
    }
    assertThat(images).allMatch(image -> Files.exists(image.getRoot()));

    advanceClock(CacheEvictor.MIN_RETENTION.multipliedBy(2));
    new ImagePrefetcher(new CatalogImages(cache), Map::of, Clock.systemUTC()).pullNewBuilds();

    assertThat(images).filteredOn(image -> Files.exists(image.getRoot())).hasSize(3);
  }

  @Test
  void startDeletesTheDownloadsOfEndedProcesses() throws IOException {
    Path staging = Files.createDirectories(directory.resolve("cache/staging"));
    ProcessHandle current = ProcessHandle.current();
    String running = current.parent().orElseThrow().pid() + "_a_1";
    for (String name : List.of(running, current.pid() + "_b_1", Integer.MAX_VALUE + "_c_1")) {
      Files.createDirectory(staging.resolve(name));
    }

    cache.enforceLimit();

    assertThat(staging.toFile().list()).containsExactly(running);
  }

  @Test
  void cachedImageIsNotServedForAnotherRepository() throws IOException {
    Blob image = addImage(addLayer("a=1"));
    obtainImage(image);
    ImageName other = ImageNames.parseName("./other@" + image.digest(), directory);

    assertThatThrownBy(() -> cache.obtainImage(other)).hasMessageContaining("does not exist");
  }

  @Test
  void contentSurvivesARestartButNotAReboot() throws IOException {
    Blob layer = addLayer("a=1");
    Blob image = addImage(layer);
    obtainImage(image);
    Files.delete(layout.getBlobFile(layer.digest()));

    createCache();
    assertThat(listContent(obtainImage(image))).containsExactly("a=1");

    Files.writeString(directory.resolve("cache/boot-id"), "earlier");
    createCache();
    assertThatThrownBy(() -> obtainImage(image)).hasMessageContaining("does not exist");
  }

  private Blob addLargeImage(int digit) throws IOException {
    return addImage(addLayer("app=" + Integer.toString(digit).repeat(LAYER_BYTES)));
  }

  private UnpackedImage obtainAndWait(Blob manifest) throws IOException {
    UnpackedImage image = obtainImage(manifest);
    advanceClock(CacheEvictor.MIN_RETENTION.multipliedBy(2));
    return image;
  }
}
