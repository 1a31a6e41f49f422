package io.raceproof.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.io.PrivateFiles;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BuildDigestTest {
  @TempDir Path directory;

  @Test
  void executableJarEqualsItsUnpackedForms() throws IOException {
    Path root = directory.resolve("app");
    writeFile("app/org/springframework/boot/loader/JarLauncher.class", "launcher");
    writeFile("app/BOOT-INF/classes/shop/Cart.class", "cart");
    writeFile("library/util/Money.class", "money");
    String library = createJar("library", "app/BOOT-INF/lib/util-1.0.jar");
    String expected = BuildDigest.computeDigest(createJar("app", "app.jar"));

    assertThat(BuildDigest.computeDigest(root.toString())).isEqualTo(expected);
    assertThat(
            BuildDigest.computeDigest(
                root.resolve("BOOT-INF/classes") + File.pathSeparator + library))
        .isEqualTo(expected);
    writeFile("library/util/Money.class", "changed");
    createJar("library", "app/BOOT-INF/lib/util-1.0.jar");
    assertThat(BuildDigest.computeDigest(createJar("app", "app.jar"))).isNotEqualTo(expected);
  }

  private void writeFile(String name, String content) throws IOException {
    PrivateFiles.writeFile(directory.resolve(name), Bytes.ofUtf8(content).unwrap());
  }

  private String createJar(String source, String name) throws IOException {
    writeFile(name, "");
    String jar = directory.resolve(name).toString();
    assertThat(
            ToolProvider.findFirst("jar")
                .orElseThrow()
                .run(
                    System.out,
                    System.err,
                    "cf0",
                    jar,
                    "-C",
                    directory.resolve(source).toString(),
                    "."))
        .isZero();
    return jar;
  }

  @Test
  void dependsOnClassesButNotOnPackaging() throws IOException {
    Path classFile =
        Files.createDirectories(directory.resolve("classes/shop")).resolve("Cart.class");
    Files.write(classFile, new byte[] {1});
    Path jar = directory.resolve("shop.jar");
    try (JarOutputStream output = new JarOutputStream(Files.newOutputStream(jar))) {
      output.putNextEntry(new JarEntry("shop/Cart.class"));
      output.write(1);
    }
    String classPath = directory.resolve("classes") + File.pathSeparator + "missing.jar";

    assertThat(BuildDigest.computeDigest(classPath))
        .isEqualTo(BuildDigest.computeDigest(jar.toString()));
    Files.write(classFile, new byte[] {2});
    assertThat(BuildDigest.computeDigest(classPath))
        .isNotEqualTo(BuildDigest.computeDigest(jar.toString()));
  }
}
