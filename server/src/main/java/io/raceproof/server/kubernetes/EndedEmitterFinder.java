package io.raceproof.server.kubernetes;

import io.raceproof.protocol.status.EmitterStatus;
import java.io.IOException;
import java.time.Instant;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Finds the silent emitters whose processes Kubernetes reports as ended, or has given up. A missing
 * pod is evidence only if it was seen before, because an emitter may run outside this Kubernetes
 * cluster. See journal/evidence-of-death.md. Not thread-safe.
 */
public final class EndedEmitterFinder {
  private static final Pattern POD_NAME = Pattern.compile("[a-z0-9.-]{1,253}");

  private final KubernetesClient kubernetes;
  private final Set<String> queriedEmitterIds = new HashSet<>();
  private final Set<String> emitterIdsWithPod = new HashSet<>();
  private boolean authorized;

  public EndedEmitterFinder(KubernetesClient kubernetes) {
    this.kubernetes = kubernetes;
  }

  /** Returns the evidence by emitter id. Call it every few seconds with the whole roster. */
  public Map<String, String> findEnded(List<EmitterStatus> roster, Instant now) throws IOException {
    if (!authorized) {
      // A missing permission must show before an outage needs it.
      kubernetes.listNodes();
      authorized = true;
    }
    Set<String> rosterIds = roster.stream().map(EmitterStatus::id).collect(Collectors.toSet());
    queriedEmitterIds.retainAll(rosterIds);
    emitterIdsWithPod.retainAll(rosterIds);
    List<EmitterStatus> queried =
        roster.stream()
            .filter(emitter -> isSilent(emitter) || !queriedEmitterIds.contains(emitter.id()))
            .filter(emitter -> POD_NAME.matcher(getPodName(emitter)).matches())
            .toList();
    Map<String, List<Pod>> podsByName =
        kubernetes
            .listPods(
                queried.stream().map(EndedEmitterFinder::getPodName).collect(Collectors.toSet()))
            .stream()
            .collect(Collectors.groupingBy(pod -> pod.metadata().name()));
    for (EmitterStatus emitter : queried) {
      queriedEmitterIds.add(emitter.id());
      if (podsByName.containsKey(getPodName(emitter))) {
        emitterIdsWithPod.add(emitter.id());
      }
    }
    List<EmitterStatus> silent =
        queried.stream()
            .filter(emitter -> isSilent(emitter) && emitterIdsWithPod.contains(emitter.id()))
            .toList();
    Set<String> usableNodeNames = silent.isEmpty() ? Set.of() : listUsableNodeNames();
    Map<String, String> evidenceById = new LinkedHashMap<>();
    for (EmitterStatus emitter : silent) {
      // Pods of several namespaces may have the name, and any of them may be the emitter's.
      List<Pod> namesakes = podsByName.getOrDefault(getPodName(emitter), List.of());
      boolean declared = namesakes.stream().anyMatch(pod -> pod.declaresService(emitter.service()));
      List<Optional<String>> ends =
          namesakes.stream()
              .filter(pod -> !declared || pod.mentionsAgent())
              .map(pod -> pod.findEnd(emitter, now).or(() -> findLostNode(pod, usableNodeNames)))
              .toList();
      if (ends.stream().allMatch(Optional::isPresent)) {
        evidenceById.put(
            emitter.id(), ends.isEmpty() ? "its pod no longer exists" : ends.get(0).orElseThrow());
      }
    }
    return evidenceById;
  }

  private Set<String> listUsableNodeNames() throws IOException {
    return kubernetes.listNodes().stream()
        .filter(node -> !node.isNotReady())
        .map(node -> node.metadata().name())
        .collect(Collectors.toSet());
  }

  private static Optional<String> findLostNode(Pod pod, Set<String> usableNodeNames) {
    return Optional.ofNullable(pod.spec().nodeName())
        .filter(name -> !usableNodeNames.contains(name))
        .map(name -> "its node " + name + " is not ready or no longer exists");
  }

  private static boolean isSilent(EmitterStatus emitter) {
    return emitter.state() == EmitterStatus.State.SILENT;
  }

  /** The agent's default instance id is {@code HOST/PID}, and a pod's host name is its name. */
  private static String getPodName(EmitterStatus emitter) {
    return emitter.instanceId().replaceFirst("/\\d+$", "");
  }
}
