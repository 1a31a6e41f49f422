package com.woodvale.score;

import com.woodvale.load.FlowAudit;
import com.woodvale.load.HostAudit;
import com.woodvale.plan.Flow;
import com.woodvale.platform.Shop;
import com.woodvale.platform.Traits;
import com.woodvale.scenario.Expectation;
import com.woodvale.scenario.Harm;
import com.woodvale.scenario.Variant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One flow's audit, summed over all hosts. In the fixed build, no flow is a bug. */
public record AuditedFlow(
    String flow,
    int row,
    String namespace,
    boolean bug,
    Expectation expectation,
    int rootCauseCount,
    Traits traits,
    FlowAudit.Counts counts,
    @Nullable Harm firstHarm,
    @Nullable String firstFailure) {
  public static List<AuditedFlow> mergeAudits(List<Flow> flows, List<HostAudit> hostAudits) {
    boolean isFixedBuild = hostAudits.stream().allMatch(HostAudit::fixedBuild);
    Map<String, List<FlowAudit>> auditsByNamespace =
        hostAudits.stream()
            .flatMap(host -> host.flows().stream())
            .collect(Collectors.groupingBy(FlowAudit::namespace));
    List<AuditedFlow> merged = new ArrayList<>();
    for (Flow flow : flows) {
      List<FlowAudit> audits = auditsByNamespace.getOrDefault(flow.namespace(), List.of());
      FlowAudit.Counts counts = FlowAudit.sumCounts(audits);
      Harm firstHarm =
          audits.stream()
              .flatMap(audit -> audit.harms().stream())
              .min(Comparator.comparingLong(Harm::epochMillis))
              .orElse(null);
      String firstFailure =
          audits.stream()
              .map(FlowAudit::firstFailure)
              .filter(Objects::nonNull)
              .findFirst()
              .orElse(null);
      Variant variant = flow.variant();
      Expectation expectation = variant.expectation().adjustForBuild(isFixedBuild);
      merged.add(
          new AuditedFlow(
              variant.name(),
              variant.scenario().row(),
              flow.namespace(),
              expectation.isBug(),
              expectation,
              variant.rootCauseCount(),
              flow.traits(),
              counts,
              firstHarm,
              firstFailure));
    }
    return merged;
  }

  /** Returns the ways in which the flow did not behave as planted, whatever the detector said. */
  public List<String> listErrors() {
    List<String> errors = new ArrayList<>();
    if (expectation.isRace() && firstHarm == null) {
      errors.add(
          formatName() + ": the planted race did no harm in " + counts.completed() + " trials");
    }
    if (!expectation.isRace() && firstHarm != null) {
      errors.add(formatName() + ": a correct flow did harm: " + firstHarm.description());
    }
    if (counts.failed() > 0) {
      errors.add(
          formatName() + ": " + counts.failed() + " trials failed, the first with " + firstFailure);
    }
    return errors;
  }

  String formatName() {
    return "row " + row + " " + flow + " (" + namespace + ")";
  }

  /** Returns whether the finding's contested key is one of this flow's request counters or logs. */
  boolean isBookkeeping(Finding finding) {
    return Stream.of("requests", "log", Shop.FINISHED_TASKS)
        .map(traits.naming()::rename)
        .anyMatch(finding.listKeyWords()::contains);
  }
}
