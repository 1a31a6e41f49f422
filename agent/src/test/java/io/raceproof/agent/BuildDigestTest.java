package io.raceproof.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BuildDigestTest {
  @TempDir Path directory;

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
