package com.woodvale.cli;

import com.woodvale.harness.Build;
import com.woodvale.plan.HostList;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "plan",
    description =
        "Write fleet.json and the catalogs raceproof.json and raceproof-fixed.json, and print the first catalog's path.")
final class PlanCommand implements Callable<Integer> {
  @Mixin PlanOptions plan = new PlanOptions();
  @Mixin DirectoryOption data = new DirectoryOption();

  @Option(
      names = "--hosts",
      split = ",",
      paramLabel = "HOST",
      description = "Host names and ranges such as node[0-99]. Default: 127.0.0.1.")
  List<String> hosts = new ArrayList<>();

  @Option(
      names = "--hosts-file",
      paramLabel = "FILE",
      description = "A file with one host or range per line.")
  @Nullable Path hostsFile;

  @Override
  public Integer call() throws IOException {
    if (hostsFile != null) {
      hosts.addAll(HostList.readFile(hostsFile));
    }
    data.getDirectory()
        .writePlan(
            plan.buildTopology(
                hosts.isEmpty() && hostsFile == null ? HostList.LOOPBACK : hosts, 0));
    System.out.println(data.getDirectory().getCatalogFile(Build.BUGGY));
    return 0;
  }
}
