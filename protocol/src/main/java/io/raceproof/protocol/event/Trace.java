package io.raceproof.protocol.event;

import io.raceproof.protocol.clock.StepPath;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** The recorded events of one outside request, delivery or job run, in path order. */
public record Trace(long traceId, List<Event> events) {
  private static final StepPath ROOT_ENTRY_PATH = StepPath.of(0);

  public Trace {
    events = events.stream().sorted(Comparator.comparing(Event::getPath)).toList();
  }

  public Optional<Event> findEvent(StepPath path) {
    return events.stream().filter(event -> event.getPath().equals(path)).findFirst();
  }

  public Optional<Event> findRootEntry() {
    return findEvent(ROOT_ENTRY_PATH);
  }
}
