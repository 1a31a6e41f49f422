package com.woodvale.harness;

import com.woodvale.load.HostAudit;
import com.woodvale.plan.FleetSpec;
import com.woodvale.plan.Topology;
import com.woodvale.util.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The files of one fleet: its spec, catalogs, audits, logs and process ids. */
public record DataDirectory(Path root) {
  public DataDirectory {
    root = root.toAbsolutePath().normalize();
  }

  public Path getCatalogFile(Build build) {
    return root.resolve("raceproof" + build.fileSuffix + ".json");
  }

  public Path getClusterDirectory() {
    return root.resolve("cluster");
  }

  Path getLogDirectory() {
    return root.resolve("logs");
  }

  Path getProcessFile() {
    return root.resolve("processes.txt");
  }

  /** Writes the spec and the catalog of each build. */
  public void writePlan(Topology topology) throws IOException {
    Files.createDirectories(root);
    if (Files.exists(getSpecFile())) {
      throw new IllegalArgumentException(
          "--data-dir " + root + " already holds a fleet; use a new directory");
    }
    Json.writeFile(getSpecFile(), topology.spec());
    FleetSpec.Sql sql = topology.spec().selection().sql();
    if (sql != null) {
      Files.write(
          root.resolve(Catalog.SCHEMA_FILE_NAME),
          DatabaseServer.listSchemaStatements(topology, sql.engine()).stream()
              .map(statement -> statement + ";")
              .toList());
    }
    for (Build build : Build.values()) {
      Json.writeFile(getCatalogFile(build), Catalog.build(topology, build));
    }
  }

  public Topology readTopology() {
    return new Topology(Json.readFile(getSpecFile(), FleetSpec.class));
  }

  public void writeAudit(int hostIndex, HostAudit audit) {
    Json.writeFile(getAuditFile(hostIndex), audit);
  }

  public List<HostAudit> readAudits(Topology topology) {
    return IntStream.range(0, topology.hosts().size())
        .mapToObj(hostIndex -> Json.readFile(getAuditFile(hostIndex), HostAudit.class))
        .toList();
  }

  public void deleteRecursively() throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.deleteIfExists(path);
      }
    }
  }

  private Path getSpecFile() {
    return root.resolve("fleet.json");
  }

  private Path getAuditFile(int hostIndex) {
    return root.resolve("audit-" + hostIndex + ".json");
  }
}
