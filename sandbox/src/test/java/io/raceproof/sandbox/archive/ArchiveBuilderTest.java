package io.raceproof.sandbox.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArchiveBuilderTest {
  @TempDir Path directory;

  @Test
  void omitsTheVersionedClassesOfMultiReleaseJars() throws IOException {
    writeJar("service.jar", "Class-Path: library.jar", "a/Main");
    writeJar(
        "library.jar",
        "Multi-Release: true",
        "b/Plain",
        "b/Both",
        "META-INF/versions/11/b/Both",
        "META-INF/versions/11/b/New");
    Build build = Build.of("java", "agent.jar", directory.toString(), "service.jar");

    ArchiveBuilder.mergeClassList(
        directory,
        new ClassList(
            "service",
            build,
            "java/lang/Object id: 0\na/Main\nb/Plain\nb/Both\nb/New\n@lambda-proxy b/Both run\n"));

    assertThat(Files.readAllLines(directory.resolve("classes.txt")))
        .containsExactly("java/lang/Object", "a/Main", "b/Plain");
  }

  @Test
  void omitsGeneratedMethodHandleClasses() throws IOException {
    String form = "@lambda-form-invoker [LF_RESOLVE] java.lang.invoke.Invokers$Holder invoker L3_L";
    String species =
        "@lambda-form-invoker [SPECIES_RESOLVE] java.lang.invoke.BoundMethodHandle$Species_LI";
    ArchiveBuilder.mergeClassList(
        directory,
        new ClassList(
            "service",
            Build.of("java", "agent.jar", directory.toString(), "service.jar"),
            form + "\n" + species + "\n"));

    assertThat(Files.readAllLines(directory.resolve("classes.txt"))).containsExactly(form);
  }

  private void writeJar(String name, String attribute, String... classNames) throws IOException {
    byte[] manifest = ("Manifest-Version: 1.0\n" + attribute + "\n").getBytes(UTF_8);
    try (var jar =
        new JarOutputStream(
            Files.newOutputStream(directory.resolve(name)),
            new Manifest(new ByteArrayInputStream(manifest)))) {
      for (String className : classNames) {
        jar.putNextEntry(new JarEntry(className + ".class"));
      }
    }
  }
}
