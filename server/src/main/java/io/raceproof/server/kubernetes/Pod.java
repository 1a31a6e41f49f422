package io.raceproof.server.kubernetes;

import io.raceproof.protocol.status.EmitterStatus;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The fields of a Kubernetes pod that show whether an emitter's process in it has ended. */
record Pod(Metadata metadata, Spec spec, Status status) {
  /** Kubernetes truncates times to seconds, and its clocks are not the collectors'. */
  private static final Duration TIME_TOLERANCE = Duration.ofSeconds(2);

  private static final Set<String> PROXY_NAMES =
      Set.of("istio-proxy", "linkerd-proxy", "envoy", "kuma-sidecar", "consul-dataplane");

  /** {@code deletionTimestamp} is the end of the grace period. */
  record Metadata(String name, Instant creationTimestamp, @Nullable Instant deletionTimestamp) {}

  record Spec(@Nullable String nodeName, List<Container> containers) {}

  record Variable(String name, @Nullable String value) {}

  record Container(
      String name,
      @Nullable List<String> command,
      @Nullable List<String> args,
      @Nullable List<Variable> env) {
    boolean mentionsAgent() {
      return Stream.concat(
              Stream.concat(streamAll(command), streamAll(args)),
              streamAll(env).map(variable -> variable.name + "=" + variable.value))
          .anyMatch(text -> text.toLowerCase(Locale.ROOT).contains("raceproof"));
    }
  }

  record Status(@Nullable String phase, @Nullable List<ContainerStatus> containerStatuses) {}

  record ContainerStatus(String name, @Nullable State state, @Nullable State lastState) {
    /** Whether a run has ended after the emitter's last seal, and none from before it goes on. */
    boolean hasEnded(EmitterStatus emitter) {
      return Stream.of(state, lastState)
              .filter(Objects::nonNull)
              .map(State::terminated)
              .filter(Objects::nonNull)
              .anyMatch(run -> followsLastSeal(run.finishedAt, emitter))
          && (state == null
              || state.running == null
              || followsLastSeal(state.running.startedAt, emitter));
    }
  }

  record State(@Nullable Run running, @Nullable Run terminated) {}

  record Run(@Nullable Instant startedAt, @Nullable Instant finishedAt) {}

  /** Returns why {@code emitter} cannot be running in this pod at {@code now}, if that is known. */
  Optional<String> findEnd(EmitterStatus emitter, Instant now) {
    if (followsLastSeal(metadata.creationTimestamp, emitter)) {
      return Optional.of("its pod was replaced");
    }
    if ("Succeeded".equals(status.phase) || "Failed".equals(status.phase)) {
      return Optional.of("its pod has the phase " + status.phase);
    }
    if (metadata.deletionTimestamp != null && metadata.deletionTimestamp.isBefore(now)) {
      return Optional.of("its pod is deleted, and the grace period is over");
    }
    List<String> names = listAgentContainers();
    long endedCount =
        streamAll(status.containerStatuses)
            .filter(container -> names.contains(container.name) && container.hasEnded(emitter))
            .count();
    return endedCount > 0 && endedCount == names.size()
        ? Optional.of("its container has terminated")
        : Optional.empty();
  }

  boolean mentionsAgent() {
    return spec.containers.stream().anyMatch(Container::mentionsAgent);
  }

  boolean declaresService(String service) {
    return spec.containers.stream()
        .flatMap(container -> streamAll(container.env))
        .anyMatch(new Variable("RACEPROOF_SERVICE", service)::equals);
  }

  /** Returns the containers that may run the agent, which an image can also add by itself. */
  private List<String> listAgentContainers() {
    List<Container> others =
        spec.containers.stream()
            .filter(container -> !PROXY_NAMES.contains(container.name))
            .toList();
    boolean anyMention = others.stream().anyMatch(Container::mentionsAgent);
    return others.stream()
        .filter(container -> !anyMention || container.mentionsAgent())
        .map(Container::name)
        .toList();
  }

  private static boolean followsLastSeal(@Nullable Instant time, EmitterStatus emitter) {
    return time != null
        && time.isAfter(emitter.startedAt())
        && time.plus(TIME_TOLERANCE).isAfter(emitter.getLastSeenAt());
  }

  private static <T> Stream<T> streamAll(@Nullable List<T> list) {
    return list == null ? Stream.empty() : list.stream();
  }
}
