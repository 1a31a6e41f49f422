package io.raceproof.controller.leader;

import io.raceproof.protocol.batch.Gap;
import io.raceproof.protocol.batch.UnwatchedOperation;
import io.raceproof.protocol.cluster.EmitterProgress;
import io.raceproof.protocol.status.EmitterStatus;
import io.raceproof.protocol.status.ServiceCoverage;
import io.raceproof.protocol.status.ServiceCoverage.Cause;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Decides for each service whether it is watched now. */
final class ServiceAssessment {
  private static final Map<Gap.Cause, Cause> CAUSES_BY_GAP =
      Map.of(
          Gap.Cause.DISABLED, Cause.KILL_SWITCH,
          Gap.Cause.SAMPLED_OUT, Cause.SAMPLING,
          Gap.Cause.BUFFER_FULL, Cause.DROPPING,
          Gap.Cause.HOOK_FAILURE, Cause.AGENT_ERROR);

  private final Set<String> catalogServices;
  private final Map<String, EmitterProgress> progressByEmitter = new HashMap<>();

  ServiceAssessment(Set<String> catalogServices, List<EmitterProgress> progressReports) {
    this.catalogServices = catalogServices;
    for (EmitterProgress progress : progressReports) {
      progressByEmitter.put(EmitterStatus.formatId(progress.emitterId()), progress);
    }
  }

  /** Returns the services in alphabetical order. */
  List<ServiceCoverage> assessServices(List<EmitterStatus> emitters) {
    Map<String, List<EmitterStatus>> instances = new TreeMap<>();
    catalogServices.forEach(service -> instances.put(service, new ArrayList<>()));
    for (EmitterStatus emitter : emitters) {
      if (emitter.state() != EmitterStatus.State.RETIRED) {
        instances.computeIfAbsent(emitter.service(), unused -> new ArrayList<>()).add(emitter);
      }
    }
    return instances.entrySet().stream()
        .map(entry -> assessService(entry.getKey(), entry.getValue()))
        .toList();
  }

  private ServiceCoverage assessService(String service, List<EmitterStatus> instances) {
    Map<Cause, Integer> counts = new EnumMap<>(Cause.class);
    instances.forEach(
        instance -> listCauses(instance).forEach(cause -> counts.merge(cause, 1, Integer::sum)));
    if (counts.isEmpty()
        && instances.stream().allMatch(instance -> instance.events().emitted() == 0)) {
      counts.put(instances.isEmpty() ? Cause.NO_AGENT : Cause.NO_EVENTS, instances.size());
    }
    if (!catalogServices.contains(service)) {
      counts.put(Cause.NO_CATALOG_ENTRY, instances.size());
    }
    return new ServiceCoverage(
        service,
        instances.size(),
        counts.entrySet().stream()
            .map(entry -> new ServiceCoverage.Problem(entry.getKey(), entry.getValue()))
            .toList());
  }

  private List<Cause> listCauses(EmitterStatus instance) {
    if (instance.state() == EmitterStatus.State.SILENT) {
      return List.of(Cause.SILENT);
    }
    EmitterProgress progress = progressByEmitter.get(instance.id());
    if (progress == null) {
      return List.of();
    }
    return Stream.concat(
            progress.gapCauses().stream().flatMap(gap -> Stream.ofNullable(CAUSES_BY_GAP.get(gap))),
            progress.unwatched().stream()
                .filter(UnwatchedOperation::isDisabledHook)
                .limit(1)
                .map(operation -> Cause.HOOK_DISABLED))
        .toList();
  }
}
