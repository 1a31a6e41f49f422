package io.raceproof.replay.proof;

import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.MessageLink;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.replay.plan.Events;
import io.raceproof.replay.plan.Planner;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.schedule.LiveSetGrewException;
import io.raceproof.replay.schedule.RunContext;
import io.raceproof.replay.schedule.Schedule;
import io.raceproof.sandbox.testbed.SandboxLog;
import io.raceproof.sandbox.testbed.Testbed;
import io.raceproof.stores.api.BrokerDriver;
import io.raceproof.stores.api.StoreDrivers;
import io.raceproof.stores.api.StoreSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Applies a fix in a publisher to a bundle whose actors are two deliveries, and so would never run
 * that publisher. Not thread-safe.
 */
record Repartitioning(Testbed testbed, StoreSet stores, Declarations declarations) {
  /**
   * Returns {@code candidate} with both deliveries on one partition, if the catalog's publishers
   * now send them there. Throws {@link SandboxException} if one of them fails to start.
   */
  Optional<Candidate> applyTo(Candidate candidate) {
    Planner planner = new Planner(candidate, declarations, testbed::canStartService);
    ReplayPlan pair = planner.planPair().orElseThrow();
    List<Event> roots = pair.actors().roots();
    List<Event> publishes =
        roots.stream().flatMap(root -> pair.recording().findPublish(root).stream()).toList();
    if (publishes.size() != 2
        || !roots.get(0).site().equals(roots.get(1).site())
        || Events.shareQueue(roots.get(0), roots.get(1))) {
      return Optional.empty();
    }
    return StoreDrivers.findDriver(roots.get(0).operation().protocol())
        .map(BrokerDriver.class::cast)
        // Such records were separated by a partitioner, which the sandbox does not run.
        .filter(
            driver ->
                !driver.requestsSameQueue(
                    publishes.get(0).operation(), publishes.get(1).operation()))
        .flatMap(driver -> driver.moveBehind(roots.get(1).operation(), roots.get(0).operation()))
        .filter(moved -> sharesQueueNow(planner.planTracesOf(publishes), publishes))
        .map(
            moved ->
                new Candidate(
                    candidate.witness(),
                    candidate.traces().stream()
                        .map(
                            trace ->
                                trace.traceId() == roots.get(1).position().traceId()
                                    ? moveTrace(trace, moved, roots.get(0))
                                    : trace)
                        .toList(),
                    candidate.missingEvidence()));
  }

  /**
   * Publishers that the catalog lacks, or that their recording cannot drive, count as unchanged.
   */
  private boolean sharesQueueNow(ReplayPlan publishers, List<Event> recordedPublishes) {
    Set<Origin> origins = publishers.liveSet().getOrigins();
    if (!recordedPublishes.stream().allMatch(publishers.liveSet()::contains)
        || !origins.stream().map(Origin::service).allMatch(testbed::canStartService)) {
      return false;
    }
    testbed.startProcesses(origins);
    try {
      RunContext context = RunContext.start(testbed, stores, publishers, false);
      List<Event> publishes =
          new Runner(context, ProcessReuse.WARM)
              .execute(Schedule.ofReference(publishers.listActors())).operations().stream()
                  .filter(
                      step ->
                          context
                              .counterparts()
                              .findRecorded(step.stepKey())
                              .filter(recordedPublishes::contains)
                              .isPresent())
                  .map(RunStep::event)
                  .toList();
      return publishes.size() == 2 && Events.shareQueue(publishes.get(0), publishes.get(1));
    } catch (SandboxException | LiveSetGrewException e) {
      SandboxLog.printLine("host", e);
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Moves a delivery's {@code trace} to the process and queue of the delivery {@code earlier}. */
  private static Trace moveTrace(Trace trace, Operation movedOperation, Event earlier) {
    Event root = trace.findRootEntry().orElseThrow();
    List<MessageLink> links =
        List.of(
            new MessageLink(
                root.messages().get(0).messageId(), earlier.messages().get(0).orderingKey()));
    return new Trace(
        trace.traceId(),
        trace.events().stream()
            .map(
                event ->
                    new Event(
                        event.kind(),
                        event.origin().equals(root.origin()) ? earlier.origin() : event.origin(),
                        event.site(),
                        event.position(),
                        event.task(),
                        event.equals(root) ? movedOperation : event.operation(),
                        event.accesses(),
                        event.equals(root) ? links : event.messages()))
            .toList());
  }
}
