package io.raceproof.replay.plan;

import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventId;
import io.raceproof.stores.api.StoreDrivers;
import java.util.List;

/**
 * All that a replay takes from its witness. One pair of SQL statements conflicts on several keys of
 * a table, whose witnesses have equal scopes.
 */
public record ReplayScope(List<Part> parts) {
  /** One {@link ReplayPlan}. */
  record Part(
      List<List<EventId>> eventsByActor,
      List<Integer> issueOrder,
      String contestedPattern,
      boolean checkThenAct,
      boolean written,
      boolean commuting) {
    static Part of(ReplayPlan plan) {
      List<List<Event>> events = plan.eventsByActor();
      return new Part(
          events.stream().map(actor -> actor.stream().map(Event::getId).toList()).toList(),
          plan.issueOrder(),
          StoreDrivers.getPattern(plan.contested()),
          plan.isCheckThenAct(),
          plan.writesContestedKey(),
          Commutativity.commuteOn(plan.contested(), events.get(0), events.get(1)));
    }
  }
}
