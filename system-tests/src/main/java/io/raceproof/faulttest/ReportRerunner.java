package io.raceproof.faulttest;

import io.raceproof.faulttest.cluster.Commands;
import io.raceproof.faulttest.history.History;
import io.raceproof.faulttest.load.Clients;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventId;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.finding.Bundle;
import io.raceproof.protocol.finding.BundleFile;
import io.raceproof.protocol.finding.Finding;
import io.raceproof.protocol.finding.FindingState;
import io.raceproof.protocol.witness.Candidate;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;

/**
 * Exports reports, compares their traces with what the agents sent, and reruns them with {@code
 * raceproof replay}.
 */
record ReportRerunner(Clients clients, Path configurationFile) {
  private static final int MAX_RERUN_COUNT = 5;

  /** Reruns a random sample of the confirmed findings. */
  void rerunReports(Random random) throws IOException {
    List<Finding> reports = new ArrayList<>(clients.recorder().takeSnapshot().finalFindings());
    reports.removeIf(finding -> finding.state() != FindingState.CONFIRMED);
    Collections.shuffle(reports, random);
    for (Finding report : reports.subList(0, Math.min(MAX_RERUN_COUNT, reports.size()))) {
      Path file =
          Files.write(
              configurationFile.resolveSibling(report.id() + BundleFile.EXTENSION),
              clients.observer().downloadBundle(report.id()));
      Bundle bundle = BundleFile.readBundle(file);
      int exitStatus =
          Commands.awaitExit(
              Commands.startProcess(
                  Commands.buildProcess(
                      Commands.getRaceproofScript(), "replay", file, "--config", configurationFile),
                  file.resolveSibling("replay.log")));
      clients
          .recorder()
          .addRerun(
              new History.Rerun(
                  report.id(),
                  exitStatus,
                  bundle.proof().schedule().size(),
                  countMismatches(bundle.candidate())));
    }
  }

  private int countMismatches(Candidate candidate) {
    int count = 0;
    for (EventId access : List.of(candidate.witness().first(), candidate.witness().second())) {
      Set<Event> sent = clients.recorder().getSentEvents(access.traceId());
      List<Event> stored =
          candidate.findTrace(access.traceId()).map(Trace::events).orElse(List.of());
      count +=
          sent.size()
              + stored.size()
              - 2 * (int) stored.stream().distinct().filter(sent::contains).count();
    }
    return count;
  }
}
