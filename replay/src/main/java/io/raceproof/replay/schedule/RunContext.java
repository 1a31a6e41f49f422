package io.raceproof.replay.schedule;

import io.raceproof.protocol.event.Origin;
import io.raceproof.protocol.finding.SandboxException;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.image.BuildId;
import io.raceproof.replay.plan.OutsideOrder;
import io.raceproof.replay.plan.ReplayPlan;
import io.raceproof.replay.stub.RepeatedKeys;
import io.raceproof.sandbox.testbed.Testbed;
import io.raceproof.stores.api.Checkpoint;
import io.raceproof.stores.api.Seed;
import io.raceproof.stores.api.StoreSet;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * What all runs of one plan share.
 *
 * @param recordedBuild false if the services may have changed since the recording
 * @param extrapolated whether the seed is one that production did not show. A call that the
 *     recording lacks then succeeds, and a harm is only a doubt
 */
public record RunContext(
    Testbed testbed,
    StoreSet stores,
    ReplayPlan plan,
    Seed seed,
    OutsideOrder outsideOrder,
    Counterparts counterparts,
    PlaceholderExperiment placeholders,
    RandomKeyExperiment randomKeys,
    RepeatedKeys repeatedKeys,
    boolean recordedBuild,
    boolean extrapolated) {
  public RunContext withSeed(Seed replacement) {
    return new RunContext(
        testbed,
        stores,
        plan,
        replacement,
        outsideOrder,
        counterparts,
        new PlaceholderExperiment(/* enabled= */ false),
        randomKeys,
        repeatedKeys,
        recordedBuild,
        extrapolated);
  }

  /** Unlike {@link #withSeed}, for runs that may become evidence. */
  public RunContext withEditedSeed(Seed replacement) {
    return new RunContext(
        testbed,
        stores,
        plan,
        replacement,
        outsideOrder,
        counterparts,
        new PlaceholderExperiment(/* enabled= */ true),
        randomKeys,
        repeatedKeys,
        recordedBuild,
        extrapolated);
  }

  public RunContext withExtrapolatedSeed(Seed replacement) {
    return new RunContext(
        testbed,
        stores,
        plan,
        replacement,
        outsideOrder,
        counterparts,
        new PlaceholderExperiment(/* enabled= */ false),
        randomKeys,
        repeatedKeys,
        recordedBuild,
        /* extrapolated= */ true);
  }

  public RunContext withOutsideOrder(OutsideOrder replacement) {
    return new RunContext(
        testbed,
        stores,
        plan,
        seed,
        replacement,
        counterparts,
        placeholders,
        randomKeys,
        repeatedKeys,
        recordedBuild,
        extrapolated);
  }

  public RunContext withPlan(ReplayPlan replacement) {
    return new RunContext(
        testbed,
        stores,
        replacement,
        seed,
        new OutsideOrder(replacement),
        new Counterparts(replacement),
        new PlaceholderExperiment(/* enabled= */ false),
        randomKeys,
        new RepeatedKeys(replacement.declarations()),
        recordedBuild,
        extrapolated);
  }

  /**
   * Throws {@link SandboxException} unless each live process runs the build that production ran.
   */
  public void checkBuilds() {
    for (Origin origin : plan.liveSet().getOrigins()) {
      if (!origin.buildDigest().isEmpty()
          && !testbed
              .getBuildDigest(origin)
              .equals(BuildId.parse(origin.buildDigest()).classDigest())) {
        throw new SandboxException(
            Verdict.OTHER_BUILD_PREFIX
                + origin.service()
                + " has digest "
                + testbed.getBuildDigest(origin)
                + ", but production ran "
                + origin.buildDigest(),
            "point services." + origin.service() + ".command or image at the deployed build");
      }
    }
  }

  /** See {@link RunResult#checkpoint}. */
  @Nullable Checkpoint createCheckpoint(Schedule schedule) throws IOException {
    return schedule.alteredInputs() ? null : stores.createCheckpoint();
  }

  /** Starts the plan's stores and processes. */
  public static RunContext start(
      Testbed testbed, StoreSet stores, ReplayPlan plan, boolean recordedBuild) throws IOException {
    for (Origin origin : plan.liveSet().getOrigins()) {
      if (!testbed.canStartService(origin.service())) {
        throw new SandboxException(
            "The catalog has no entry for service " + origin.service(),
            "services: {" + origin.service() + ": {command: [java, -jar, FILE]}}");
      }
    }
    Seed seed = stores.deriveSeed(plan.recording().listTraces(), plan.liveSet()::contains);
    testbed.startProcesses(plan.liveSet().getOrigins());
    return new RunContext(
        testbed,
        stores,
        plan,
        seed,
        new OutsideOrder(plan),
        new Counterparts(plan),
        new PlaceholderExperiment(/* enabled= */ true),
        new RandomKeyExperiment(plan.recording()),
        new RepeatedKeys(plan.declarations()),
        recordedBuild,
        /* extrapolated= */ false);
  }
}
