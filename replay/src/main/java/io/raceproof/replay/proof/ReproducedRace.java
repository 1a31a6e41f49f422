package io.raceproof.replay.proof;

import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.schedule.Schedule;
import org.jspecify.annotations.Nullable;

/**
 * How an exploration reproduced a race on the recorded build.
 *
 * @param limit as in {@link Exploration.Goal}
 */
record ReproducedRace(
    ReplayPlan plan, ProcessReuse reuse, Schedule schedule, CheckedCounter.@Nullable Limit limit) {}
