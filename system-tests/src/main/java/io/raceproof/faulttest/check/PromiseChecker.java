package io.raceproof.faulttest.check;

import io.raceproof.faulttest.cluster.ManagedProcess;
import io.raceproof.faulttest.history.History;
import io.raceproof.faulttest.history.Micros;
import io.raceproof.protocol.finding.Finding;
import io.raceproof.protocol.finding.FindingState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Checks a history against every promise of docs/guarantees.md. A pure function. */
public final class PromiseChecker {
  private static final int REPRODUCED_EXIT_STATUS = 1;

  private PromiseChecker() {}

  public static List<Violation> findViolations(History history) {
    List<Violation> violations = new ArrayList<>();
    HistoryIndex index = new HistoryIndex(history);
    checkAvailability(index, violations::add);
    checkReports(history, violations::add);
    new ConflictCheck(index, violations::add).checkConflicts();
    LedgerCheck ledger = new LedgerCheck(index, violations::add);
    ledger.checkSamples();
    index
        .listEmitters()
        .forEach(emitter -> new EmitterCheck(index, emitter, violations::add).checkEmitter());
    ledger.checkLosses();
    ledger.checkWindows();
    history.copyCounts().stream()
        .filter(count -> count.diskCount() < 2)
        .forEach(
            count ->
                violations.add(
                    Violation.Rule.ACKNOWLEDGED_BATCHES_HAVE_TWO_COPIES.createViolation(
                        count.batch()
                            + " was acknowledged, and on "
                            + count.diskCount()
                            + " disks after a power loss, a drain or a repair")));
    history
        .leaks()
        .forEach(
            location ->
                violations.add(
                    Violation.Rule.SECRETS_ARE_REDACTED.createViolation(
                        location + " holds a planted secret")));
    violations.sort(Comparator.comparing(Violation::rule));
    return violations;
  }

  private static void checkAvailability(HistoryIndex index, Consumer<Violation> violations) {
    History history = index.getHistory();
    history.faults().stream()
        .filter(fault -> !fault.recovered())
        .forEach(
            fault ->
                violations.accept(
                    Violation.Rule.NODES_RECOVER.createViolation(
                        "not all nodes became ready after "
                            + fault.kind()
                            + " "
                            + fault.detail())));
    history.requests().stream()
        .filter(request -> request.status() != 200 && wasServedThroughout(request, history))
        .forEach(
            request ->
                violations.accept(
                    Violation.Rule.REQUESTS_SUCCEED.createViolation(
                        request.path()
                            + " got status "
                            + request.status()
                            + " at "
                            + index.describeTime(request.startMicros()))));
    long timeoutMicros = ManagedProcess.TERMINATION_TIMEOUT.toSeconds() * Micros.SECOND;
    history.lifetimes().stream()
        .filter(lifetime -> lifetime.endMicros() - lifetime.signalMicros() >= timeoutMicros)
        .forEach(
            lifetime ->
                violations.accept(
                    Violation.Rule.SERVICES_SHUT_DOWN.createViolation(
                        lifetime.instanceId()
                            + " did not exit after SIGTERM at "
                            + index.describeTime(lifetime.signalMicros()))));
    if (history.batches().isEmpty()) {
      violations.accept(
          Violation.Rule.BATCHES_ARE_ACKNOWLEDGED.createViolation("no emitter could send a batch"));
    }
    index.listEmitters().stream()
        .filter(emitter -> !emitter.endedUnsealed())
        .flatMap(emitter -> emitter.getBatches().stream())
        .filter(batch -> !batch.isAcknowledged() && batch.countEvents() > 0)
        .forEach(
            batch ->
                violations.accept(
                    Violation.Rule.BATCHES_ARE_ACKNOWLEDGED.createViolation(
                        HistoryIndex.describeBatch(batch) + " was never acknowledged")));
  }

  /** Whether the request's instance was ready before it, and got no signal to end during it. */
  private static boolean wasServedThroughout(History.Request request, History history) {
    return history.lifetimes().stream()
        .anyMatch(
            lifetime ->
                lifetime.instanceId().equals(request.instanceId())
                    && lifetime.readyMicros() <= request.startMicros()
                    && request.endMicros() < lifetime.signalMicros());
  }

  private static void checkReports(History history, Consumer<Violation> violations) {
    Set<String> racyKeys =
        history.conflicts().stream()
            .filter(
                conflict ->
                    conflict.kind() == History.Conflict.Kind.HARMFUL
                        || conflict.kind() == History.Conflict.Kind.RACY)
            .map(History.Conflict::key)
            .collect(Collectors.toSet());
    Set<String> finalIds =
        history.finalFindings().stream()
            .filter(finding -> finding.state() == FindingState.CONFIRMED)
            .map(Finding::id)
            .collect(Collectors.toSet());
    for (History.Observation withdrawn : history.withdrawnReports()) {
      violations.accept(
          Violation.Rule.REPORTS_PERSIST.createViolation(
              withdrawn.finding().id()
                  + " was no longer confirmed at "
                  + Micros.formatTime(withdrawn.micros())));
    }
    for (History.Observation observation : history.observations()) {
      Finding finding = observation.finding();
      if (finding.state() != FindingState.CONFIRMED) {
        continue;
      }
      if (finding.resources().isEmpty() || !racyKeys.containsAll(finding.resources())) {
        violations.accept(
            Violation.Rule.ONLY_PROVEN_RACES_ARE_REPORTED.createViolation(
                finding.id() + " reports " + finding.resources() + ": " + finding.summary()));
      }
      if (!finalIds.contains(finding.id())) {
        violations.accept(
            Violation.Rule.REPORTS_PERSIST.createViolation(
                finding.id()
                    + " was confirmed at "
                    + Micros.formatTime(observation.micros())
                    + ", and is not at the end"));
      }
    }
    history.reruns().stream()
        .filter(
            rerun ->
                rerun.exitStatus() != REPRODUCED_EXIT_STATUS
                    || rerun.scheduleLength() == 0
                    || rerun.mismatchCount() > 0)
        .forEach(
            rerun ->
                violations.accept(Violation.Rule.REPORTS_RERUN.createViolation(rerun.toString())));
  }
}
