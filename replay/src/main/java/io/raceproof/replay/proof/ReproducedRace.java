package io.raceproof.replay.proof;

import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.schedule.RunResult;
import io.raceproof.replay.schedule.Schedule;
import org.jspecify.annotations.Nullable;

/**
 * How a race was reproduced on the recorded build.
 *
 * @param result a run of {@code schedule}, with the harm
 * @param limit as in {@link Exploration.Goal}
 */
record ReproducedRace(
    ReplayPlan plan,
    ProcessReuse reuse,
    Schedule schedule,
    RunResult result,
    CheckedCounter.@Nullable Limit limit) {}
