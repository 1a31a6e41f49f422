package io.raceproof.collector.candidate;

import io.raceproof.protocol.clock.StepPath;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Trace;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The time from which a trace's windows must be complete. A request may compute or wait for longer
 * than windows are retained, and its step numbers then show that it had no event in that time.
 */
final class TraceStart {
  private static final long MAX_IDLE_MICROS = 30_000_000;

  private TraceStart() {}

  /** {@code trace} must not be empty. */
  static long computeMicros(Trace trace) {
    long startMicros = Long.MAX_VALUE;
    long firstEndMicros = Long.MAX_VALUE;
    for (Event event : trace.events()) {
      startMicros = Math.min(startMicros, event.position().traceStartMicros());
      firstEndMicros = Math.min(firstEndMicros, event.position().endMicros());
    }
    long activeMicros = firstEndMicros - MAX_IDLE_MICROS;
    return startMicros < activeMicros && hasFirstSteps(trace) ? activeMicros : startMicros;
  }

  /** Whether every task has an event, or a branch with one, at each step up to its first event. */
  private static boolean hasFirstSteps(Trace trace) {
    Set<StepPath> eventPaths =
        trace.events().stream()
            .filter(event -> event.kind() != EventKind.ENTRY)
            .map(Event::getPath)
            .collect(Collectors.toSet());
    Set<StepPath> steps = new HashSet<>();
    Set<StepPath> startedTasks = new HashSet<>();
    for (StepPath path : eventPaths.stream().sorted().toList()) {
      for (int index = 0; index < path.depth(); index++) {
        StepPath task = path.getPrefix(index);
        int step = path.getStep(index);
        if (step > 1
            && step != StepPath.DETACHED_STEP
            && !startedTasks.contains(task)
            && !steps.contains(task.appendStep(step - 1))) {
          return false;
        }
        steps.add(task.appendStep(step));
      }
      startedTasks.add(path.getPrefix(path.depth() - 1));
    }
    return true;
  }
}
