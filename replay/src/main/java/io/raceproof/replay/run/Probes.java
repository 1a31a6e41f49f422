package io.raceproof.replay.run;

import io.raceproof.protocol.run.Run;
import java.util.List;

/**
 * What runs on altered inputs revealed about the code. They classify values, and are never the
 * evidence of a harm.
 *
 * @param pathParameters the words in the requests' paths that are parameters, not parts of a route
 * @param repetitions of some of the runs, to reveal noise
 * @param quantityRuns serial runs from a seed in which one number suffices for all actors
 */
public record Probes(
    List<String> pathParameters, List<Repetition> repetitions, List<Run> quantityRuns) {}
