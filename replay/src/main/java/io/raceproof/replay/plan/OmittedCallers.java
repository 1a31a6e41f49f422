package io.raceproof.replay.plan;

import io.raceproof.protocol.event.Event;
import java.util.List;

/**
 * What a plan leaves out that enters its actors below their roots.
 *
 * @param events what the actors recorded outside their subtrees
 * @param outsideCalls those of {@code events} that are calls without a watched callee
 * @param symmetric whether all subtrees have the same chain of callers
 */
public record OmittedCallers(List<Event> events, List<Event> outsideCalls, boolean symmetric) {}
