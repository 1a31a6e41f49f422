package io.raceproof.sandbox.build;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.raceproof.protocol.config.ServiceEntry;
import io.raceproof.protocol.image.ImageEntry;
import io.raceproof.protocol.image.ImageName;
import io.raceproof.protocol.image.UnpackedImage;
import io.raceproof.sandbox.isolation.Isolation;
import io.raceproof.sandbox.isolation.PrivatePaths;
import io.raceproof.sandbox.isolation.WrittenFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ContainerTest {
  private static final String IMAGE_SCRIPT =
      """
      mkdir -p tools data && ln -s /data config && cp /bin/bash tools/shell
      ldd /bin/bash | grep -o '/[^ ]*' | xargs cp -L --parents -t .
      """;
  private static final String SERVICE_SCRIPT =
      """
      echo changed >/data/state && echo >/tmp/scratch && test -e /proc/self/stat -a ! -e /usr/bin &&
        test ! -w /proc/sys/kernel/core_pattern
      echo "$? $PWD $LEVEL $PATH $(</config/settings) $(</data/state) $0"
      while read -rd '' variable; do [[ $variable != log.* ]] || echo "$variable"; done </proc/self/environ
      """;

  @TempDir Path directory;

  @ParameterizedTest
  @EnumSource(names = {"BUBBLEWRAP", "UNSHARE"})
  void runsTheEntrypointOnAPrivateCopyOfTheImage(Isolation isolation) throws IOException {
    assumeTrue(isolation.compareTo(Isolation.detectAvailable()) >= 0);
    UnpackedImage image = createImage(SERVICE_SCRIPT);
    Container container =
        new Container(
            new ImageEntry(
                new ImageName("oci:/unused", ""), true, null, Map.of("/config/settings", "text")),
            image);
    ServiceEntry entry =
        container.completeEntry(
            new ServiceEntry(
                List.of("argument"),
                Map.of("LEVEL", "entry", "log.level", "debug"),
                "/",
                null,
                null,
                Duration.ZERO,
                Map.of()));
    ProcessBuilder builder = new ProcessBuilder(entry.command());
    builder.environment().clear();
    builder.environment().putAll(entry.env());

    container.confineProcess(builder, isolation, Map.of(), directory);

    // A sandbox starts in its root directory, and its shell drops a variable whose name has a dot.
    List<String> command =
        new ArrayList<>(List.of("env", "-C", builder.directory().toString(), "log.level=debug"));
    command.addAll(builder.command());
    builder.command(
        isolation.wrapCommand(
            command,
            List.of(directory),
            new PrivatePaths(List.of(), List.of(), List.of(image.getRoot()))));
    assertThat(runProcess(builder))
        .isEqualTo("0 /work entry /tools text changed argument\nlog.level=debug\n");
    assertThat(image.getRoot().resolve("data")).isEmptyDirectory();
  }

  @ParameterizedTest
  @EnumSource(names = {"BUBBLEWRAP", "UNSHARE"})
  void volumeHasOnlyTheEntrysFilesWhichMayBeScripts(Isolation isolation) throws IOException {
    assumeTrue(isolation.compareTo(Isolation.detectAvailable()) >= 0);
    UnpackedImage image = createImage("/config/start");
    Files.createFile(image.getRoot().resolve("data/hidden"));
    ImageEntry entry =
        new ImageEntry(
            new ImageName("oci:/unused", ""),
            true,
            null,
            Map.of("/config/start", "#!/tools/shell\necho /data/* $(</data/key)"),
            Map.of("/config/key", "w6k="),
            List.of("/config"));
    ProcessBuilder builder = new ProcessBuilder(image.entrypoint());
    builder.environment().putAll(image.env());

    new Container(entry, image).confineProcess(builder, isolation, Map.of(), directory);

    assertThat(runProcess(builder)).isEqualTo("/data/key /data/start \u00e9\n");
  }

  @ParameterizedTest
  @EnumSource(names = {"BUBBLEWRAP", "UNSHARE"})
  void writtenFilesIncludeThoseOfARunningContainer(Isolation isolation) throws IOException {
    assumeTrue(isolation.compareTo(Isolation.detectAvailable()) >= 0);
    UnpackedImage image = createImage("printf %8000000s >/data/large && echo written && read");
    ProcessBuilder builder = new ProcessBuilder(image.entrypoint());
    builder.environment().putAll(image.env());
    new Container(new ImageEntry(new ImageName("oci:/unused", ""), true, null, Map.of()), image)
        .confineProcess(builder, isolation, Map.of(), directory);

    Process process = builder.redirectErrorStream(true).start();
    try {
      assertThat(process.inputReader(UTF_8).readLine()).isEqualTo("written");
      assertThat(WrittenFiles.measureContainerBytes()).isBetween(8_000_000L, 9_000_000L);
    } finally {
      process.getOutputStream().close();
      process.onExit().join();
    }
    assertThat(WrittenFiles.measureContainerBytes()).isZero();
  }

  private UnpackedImage createImage(String serviceScript) throws IOException {
    UnpackedImage image =
        new UnpackedImage(
            "sha256:0",
            directory.resolve("image").toString(),
            List.of("shell", "-c", serviceScript),
            List.of("default"),
            Map.of("PATH", "/tools", "LEVEL", "image"),
            "/work");
    runProcess(
        new ProcessBuilder("sh", "-ec", IMAGE_SCRIPT)
            .directory(Files.createDirectories(image.getRoot()).toFile()));
    return image;
  }

  private static String runProcess(ProcessBuilder builder) throws IOException {
    Process process = builder.redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.onExit().join().exitValue()).as(output).isZero();
    return output;
  }
}
