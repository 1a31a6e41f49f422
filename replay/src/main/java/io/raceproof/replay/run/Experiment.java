package io.raceproof.replay.run;

import io.raceproof.protocol.run.Run;
import io.raceproof.protocol.run.StoreState;
import io.raceproof.protocol.witness.PatternUsage;
import java.util.List;

/**
 * A suspect run and the reference runs that it is judged against: the whole input of the oracle.
 *
 * @param soloRuns each actor alone, by actor index
 * @param serialRuns every order of two or more actors that the code lets run without overlap; with
 *     three actors, the orders of each pair too
 * @param issueOrder the causal order in which the actors' conflicting operations were issued, where
 *     one exists and nothing enforces it: two messages by their publishes, work after a response
 *     before the client's next request, the rest of a publisher before the delivery. Empty for
 *     independent actors, awaited branches and retries
 * @param suspect a run that production could perform. It may be serial if it reverses {@code
 *     issueOrder} or an invariant uses {@code previous}
 * @param patternUsages how the fleet uses the key patterns of the candidate's traces
 */
public record Experiment(
    StoreState seed,
    List<Run> soloRuns,
    List<Run> serialRuns,
    List<Integer> issueOrder,
    Run suspect,
    List<PatternUsage> patternUsages,
    Probes probes) {}
