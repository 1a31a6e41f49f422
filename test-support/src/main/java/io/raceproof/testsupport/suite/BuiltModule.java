package io.raceproof.testsupport.suite;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What {@code bin/test}'s build leaves in the directory of the module {@code name}. */
record BuiltModule(String name, Path directory) {
  private static final Pattern MODULE_ELEMENT = Pattern.compile("<module>(.+)</module>");

  static List<BuiltModule> listModules(Path root) throws IOException {
    return MODULE_ELEMENT
        .matcher(Files.readString(root.resolve("pom.xml")))
        .results()
        .map(match -> new BuiltModule(match.group(1), root.resolve(match.group(1))))
        .toList();
  }

  /** Lists the top-level classes of {@code src/test}. */
  List<String> listTestClasses() throws IOException {
    if (!Files.exists(directory.resolve("src/test/java"))) {
      return List.of();
    }
    Path classes = directory.resolve("target/test-classes");
    try (Stream<Path> files = Files.walk(classes)) {
      return files
          .map(file -> classes.relativize(file).toString())
          .filter(file -> file.endsWith(".class") && !file.contains("$"))
          .map(file -> file.replaceFirst("\\.class$", "").replace(File.separatorChar, '.'))
          .sorted()
          .toList();
    }
  }

  /** Like Failsafe, an integration test gets the module's jar instead of its classes. */
  String getClassPath(boolean isIntegrationTest) throws IOException {
    Path ownCode = isIntegrationTest ? findJar() : directory.resolve("target/classes");
    Stream<String> dependencies =
        Stream.of(
                Files.readString(directory.resolve("target/test-class-path"))
                    .split(File.pathSeparator))
            // A dependency of type pom only orders the build.
            .filter(entry -> !entry.endsWith("pom.xml"));
    return Stream.concat(Stream.of(directory.resolve("target/test-classes"), ownCode), dependencies)
        .map(Object::toString)
        .collect(Collectors.joining(File.pathSeparator));
  }

  private Path findJar() {
    String artifactId = "raceproof-" + name.replace('/', '-');
    // Where the artifact's name belongs to a shaded jar, the plain jar has a suffix.
    Path plainJar = directory.resolve("target/" + artifactId + "-classes.jar");
    return Files.exists(plainJar) ? plainJar : directory.resolve("target/" + artifactId + ".jar");
  }
}
