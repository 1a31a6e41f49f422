package com.woodvale.cli;

import com.woodvale.harness.Deployment;
import com.woodvale.harness.FleetRun;
import com.woodvale.load.HostAudit;
import com.woodvale.load.LoadGenerator;
import com.woodvale.plan.FlowGenerator;
import com.woodvale.plan.HostList;
import com.woodvale.plan.Topology;
import com.woodvale.scenario.Harm;
import com.woodvale.score.AuditedFlow;
import com.woodvale.util.Json;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "audit",
    description =
        "Run the fleet without Raceproof, and check that every bug does harm and no twin does.")
final class AuditCommand implements Callable<Integer> {
  @Mixin PlanOptions plan = new PlanOptions();
  @Mixin LoadOptions load = new LoadOptions();
  @Mixin LocalRunOptions local = new LocalRunOptions();

  @Option(names = "--json", description = "Print one JSON object.")
  boolean printsJson;

  record Result(List<AuditedFlow> flows, List<String> errors) {}

  @Override
  public Integer call() throws IOException {
    Topology topology = plan.buildTopology(HostList.LOOPBACK, 0);
    LoadGenerator.Share share = load.buildShare(topology, 0);
    return local.executeRun(topology, run -> auditFleet(run, share));
  }

  private int auditFleet(FleetRun run, LoadGenerator.Share share) throws IOException {
    run.startFleet(share, local.jvmOptions);
    HostAudit audit = FleetRun.sendTraffic(run.directory(), share);
    List<AuditedFlow> flows =
        AuditedFlow.mergeAudits(FlowGenerator.generateFlows(share.topology()), List.of(audit));
    List<String> errors = new ArrayList<>();
    flows.forEach(flow -> errors.addAll(flow.listErrors()));
    long replayedCallCount = Deployment.countReplayedGatewayCalls(share.topology());
    if (replayedCallCount > 0) {
      errors.add("the gateway counted " + replayedCallCount + " live calls as replayed");
    }
    if (printsJson) {
      System.out.println(Json.format(new Result(flows, errors)));
    } else {
      for (AuditedFlow flow : flows) {
        Harm harm = flow.firstHarm();
        System.out.printf(
            "%2d  %-40s %-12s %6d trials %4d harms  %s%n",
            flow.row(),
            flow.flow(),
            flow.expectation(),
            flow.counts().completed(),
            flow.counts().harms(),
            harm == null ? "" : harm.description());
      }
      errors.forEach(System.out::println);
    }
    return errors.isEmpty() ? 0 : 1;
  }
}
