package io.raceproof.images;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import io.raceproof.protocol.image.UnpackedImage;
import io.raceproof.testsupport.ImageLayout;
import io.raceproof.testsupport.ImageLayout.Blob;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UnpackingTest extends ImageFixture {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a=1 b=1               | a=2                        | a=2 b=1
          a=1 d/b=1 d/c=1       | .wh.a= d/.wh.b=            | d/c=1
          d/a=1 e/a=1           | .wh.d=                     | e/a=1
          d/a=1 d/s/b=1         | d/s/c=2 d/.wh..wh..opq=    | d/s/c=2
          a=1                   | a=2 .wh.a=                 | a=2
          d/a=1                 | d/ d/b=2                   | d/a=1 d/b=2
          d/a=1                 | d=2                        | d=2
          usr/lib/a=1 lib->usr/lib | lib/b=2                 | lib->usr/lib usr/lib/a=1 usr/lib/b=2
          usr/lib/a=1 lib->usr/lib | lib/ lib/.wh..wh..opq= lib/b=2 | lib/b=2 usr/lib/a=1
          a=1 b=>a              | a=2                        | a=2 b=1
          a=1                   | ./ /b=>./a                 | a=1 b=1
          a=1 b->a              | b=2                        | a=1 b=2
          d/up->../../../etc    | d/up/a=2                   | d/up->../../../etc etc/a=2
          """)
  void layersFormOneTree(String lower, String upper, String expected) throws IOException {
    UnpackedImage image =
        obtainImage(addImage(addLayer(lower.split(" ", -1)), addLayer(upper.split(" ", -1))));

    assertThat(listContent(image)).containsExactly(expected.split(" ", -1));
  }

  @Test
  void absoluteLinkResolvesInsideTheImage() throws IOException {
    Path outside = Files.createDirectory(directory.resolve("outside"));
    Files.writeString(outside.resolve("kept"), "1");

    UnpackedImage image =
        obtainImage(
            addImage(addLayer("link->" + outside), addLayer("link/new=2", "link/.wh.kept=")));

    assertThat(outside.toFile().list()).containsExactly("kept");
    assertThat(Path.of(image.getRoot() + outside.toString(), "new")).hasContent("2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ../escaped=1          | its layer entry ../escaped escapes the root
          d/../../.wh.roots=    | its layer entry d/../../.wh.roots escapes the root
          a=>../../boot-id      | its layer entry ../../boot-id escapes the root
          a=>/missing           | its hard link a names /missing, which is not one of its files
          a->b b->a a/c=1       | its entry a/c lies below a file, a cycle of links
          a=1 a/b=1             | its entry a/b lies below a file
          """)
  void invalidLayerIsRefusedAndLeavesNoImage(String entries, String message) throws IOException {
    Blob image = addImage(addLayer(entries.split(" ", -1)));

    assertThatThrownBy(() -> obtainImage(image))
        .isInstanceOf(ImageException.class)
        .hasMessageContaining(message);
    assertThat(directory.resolve("cache/roots")).isEmptyDirectory();
    assertThat(directory.resolve("cache/staging")).isEmptyDirectory();
  }

  @Test
  void fileKeepsItsExecuteBitsButNotSetuid() throws IOException {
    UnpackedImage image = obtainImage(addImage(addLayer("tool=1")));

    assertThat((int) Files.getAttribute(image.getRoot().resolve("tool"), "unix:mode") & 07777)
        .isEqualTo(0755);
  }

  /** {@code umoci insert} ends an archive with the last file's content. */
  @Test
  void archiveMayLackItsPaddingButNoContent() throws IOException {
    byte[] archive = createArchive("a=12");
    int contentEnd = new String(archive, StandardCharsets.ISO_8859_1).lastIndexOf("12") + 2;
    Blob truncated = addImage(layout.addBlob(Arrays.copyOf(archive, contentEnd - 1)));

    assertThat(
            listContent(obtainImage(addImage(layout.addBlob(Arrays.copyOf(archive, contentEnd))))))
        .containsExactly("a=12");
    assertThatThrownBy(() -> obtainImage(truncated))
        .hasMessageContaining("a layer ends inside its file a");
  }

  @Test
  void readsGzipAndZstdLayers() throws IOException {
    ByteArrayOutputStream gzip = new ByteArrayOutputStream();
    try (GZIPOutputStream output = new GZIPOutputStream(gzip)) {
      output.write(createArchive("a=1"));
    }

    UnpackedImage image =
        obtainImage(
            addImage(
                layout.addBlob(gzip.toByteArray()),
                layout.addBlob(Zstd.compress(createArchive("b=2")))));

    assertThat(listContent(image)).containsExactly("a=1", "b=2");
  }

  @Test
  void layerThatExpandsBeyondTheCacheIsRefused() throws IOException {
    Blob image =
        addImage(
            layout.addBlob(Zstd.compress(createArchive("a=" + "0".repeat((int) CACHE_BYTES)))));

    assertThatThrownBy(() -> obtainImage(image))
        .hasMessageContaining("larger than the worker's image cache");
  }

  @Test
  void changedLayerOrManifestIsRefused() throws IOException {
    Blob layer = addLayer("a=1");
    Blob image = addImage(layer);
    Files.write(layout.getBlobFile(layer.digest()), createArchive("a=2"));
    assertThatThrownBy(() -> obtainImage(image))
        .hasMessageContaining(layer.digest() + " does not match");

    Files.write(
        layout.getBlobFile(image.digest()),
        Files.readAllBytes(layout.getBlobFile(addImage().digest())));
    assertThatThrownBy(() -> obtainImage(image))
        .hasMessageContaining("manifest " + image.digest() + " has the digest");
  }

  @Test
  void indexSelectsThisMachinesImageWithItsSettings() throws IOException {
    Blob foreign = layout.addImage("s390x", "{}", List.of());
    Blob own =
        layout.addImage(
            ImageLayout.ARCHITECTURE,
            "{\"Entrypoint\":[\"java\"],\"Cmd\":null,\"Env\":[\"A=b=c\"],\"WorkingDir\":\"/app\"}",
            List.of());

    UnpackedImage image =
        obtainImage(
            layout.addIndex(
                List.of(Map.entry("s390x", foreign), Map.entry(ImageLayout.ARCHITECTURE, own))));

    assertThat(image.entrypoint()).containsExactly("java");
    assertThat(image.defaultArguments()).isEmpty();
    assertThat(image.env()).isEqualTo(Map.of("A", "b=c"));
    assertThat(image.workingDirectory()).isEqualTo("/app");
    assertThatThrownBy(() -> obtainImage(foreign)).hasMessageContaining("built for [linux/s390x]");
  }
}
