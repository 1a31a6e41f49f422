package io.raceproof.faulttest.check;

import io.raceproof.faulttest.cluster.ManagedProcess;
import io.raceproof.faulttest.history.History;
import io.raceproof.faulttest.history.Micros;
import io.raceproof.faulttest.history.OwnerHistory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/** Checks a history against every promise of docs/guarantees.md. A pure function. */
public final class PromiseChecker {
  private PromiseChecker() {}

  public static List<Violation> findViolations(History history) {
    List<Violation> violations = new ArrayList<>();
    HistoryIndex index = new HistoryIndex(history);
    checkAvailability(index, violations::add);
    new ReportCheck(history, violations::add).checkReports();
    OwnerHistory owner = history.owner();
    if (owner != null) {
      new DecisionCheck(index, owner, violations::add).checkDecisions();
    }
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
}
