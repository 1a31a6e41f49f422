package io.raceproof.system;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.library.Architectures.LayeredArchitecture;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The dependency rules of docs/architecture.md. */
class ModuleBoundariesIT {
  private static final List<String> MODULES =
      List.of(
          "protocol",
          "emitter",
          "agent",
          "analysis",
          "collector",
          "replay",
          "controller",
          "server");
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .importPaths(
              Stream.concat(MODULES.stream(), Stream.of("fleet"))
                  .map(
                      module ->
                          Path.of(
                              System.getProperty("raceproof.root"), module, "target", "classes"))
                  .toList());

  @Test
  void modulesDependOnlyOnThoseBelowThem() {
    LayeredArchitecture architecture =
        layeredArchitecture()
            .consideringOnlyDependenciesInLayers()
            .layer("fleet")
            .definedBy("com.woodvale..");
    for (String module : MODULES) {
      architecture = architecture.layer(module).definedBy("io.raceproof." + module + "..");
    }
    architecture
        .whereLayer("fleet")
        .mayNotAccessAnyLayer()
        .whereLayer("protocol")
        .mayNotAccessAnyLayer()
        .whereLayer("emitter")
        .mayOnlyAccessLayers("protocol")
        .whereLayer("agent")
        .mayOnlyAccessLayers("protocol", "emitter")
        .whereLayer("analysis")
        .mayOnlyAccessLayers("protocol")
        .whereLayer("collector")
        .mayOnlyAccessLayers("protocol", "analysis")
        .whereLayer("replay")
        .mayOnlyAccessLayers("protocol", "analysis")
        .whereLayer("controller")
        .mayOnlyAccessLayers("protocol")
        .whereLayer("server")
        .mayOnlyAccessLayers("protocol", "collector", "controller", "replay")
        .check(CLASSES);
  }

  @Test
  void analysisAndOracleUseNoIoThreadsOrWallClock() {
    noClasses()
        .that()
        .resideInAnyPackage("io.raceproof.analysis..", "io.raceproof.replay.oracle..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("java.net..", "java.nio.file..", "java.nio.channels..")
        .orShould()
        .dependOnClassesThat()
        .areAssignableTo(Thread.class)
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(Instant.class, "now")
        .check(CLASSES);
  }

  @Test
  void agentUsesNoLibraryThatItsJarOmits() {
    noClasses()
        .that()
        .resideInAnyPackage("io.raceproof.agent..", "io.raceproof.emitter..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "com.fasterxml..", "org.agrona..", "org.slf4j..", "io.raceproof.protocol.json..")
        .check(CLASSES);
  }
}
