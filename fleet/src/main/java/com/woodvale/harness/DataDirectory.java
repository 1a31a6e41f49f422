package com.woodvale.harness;

import com.woodvale.load.FlowAudit;
import com.woodvale.load.HostAudit;
import com.woodvale.load.LoadGenerator;
import com.woodvale.plan.FleetSpec;
import com.woodvale.plan.Topology;
import com.woodvale.util.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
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

  public void writeAudit(String auditName, HostAudit audit) {
    Json.writeFile(root.resolve(auditName + ".json"), audit);
  }

  /**
   * Appends the Unix time, the counts, and the latencies as MILLISECONDS:COUNT to checkouts.tsv.
   */
  void appendCheckoutSample(LoadGenerator.Sample sample) {
    FlowAudit.Counts counts = sample.counts();
    String line =
        String.format(
            Locale.ROOT,
            "%.2f\t%d\t%d\t%d\t%d\t%s%n",
            System.currentTimeMillis() / 1000.0,
            counts.completed(),
            counts.failed(),
            counts.shed(),
            counts.harms(),
            sample.countsByLatencyMillis().entrySet().stream()
                .map(bucket -> bucket.getKey() + ":" + bucket.getValue())
                .collect(Collectors.joining(",")));
    try {
      Files.writeString(
          root.resolve("checkouts.tsv"),
          line,
          StandardOpenOption.CREATE,
          StandardOpenOption.APPEND);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the audits of all waves. Each host must have one. */
  public List<HostAudit> readAudits(Topology topology) {
    List<HostAudit> audits = new ArrayList<>();
    for (int hostIndex = 0; hostIndex < topology.hosts().size(); hostIndex++) {
      int previousCount = audits.size();
      try (DirectoryStream<Path> files =
          Files.newDirectoryStream(root, "audit-" + hostIndex + "{,-wave-*}.json")) {
        files.forEach(file -> audits.add(Json.readFile(file, HostAudit.class)));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      if (audits.size() == previousCount) {
        throw new IllegalArgumentException(root + " has no audit of host " + hostIndex);
      }
    }
    return audits;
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
}
