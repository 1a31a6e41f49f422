package io.raceproof.replay.oracle;

import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.config.Dependency;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.http.HttpHeader;
import io.raceproof.protocol.http.RecordedRequest;
import io.raceproof.protocol.http.RecordedResponse;
import io.raceproof.protocol.run.Run;
import io.raceproof.protocol.run.RunStep;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A call that left the sandbox and may have changed something there.
 *
 * @param dependency the matching declaration, if any
 */
record OutsideCall(
    int index, RunStep step, RecordedRequest request, @Nullable Dependency dependency) {
  /**
   * Lists the run's stubbed calls, except declared queries and undeclared calls with a safe method.
   */
  static List<OutsideCall> listAll(Run run, Declarations declarations) {
    List<OutsideCall> calls = new ArrayList<>();
    for (int index = 0; index < run.steps().size(); index++) {
      RunStep step = run.steps().get(index);
      Operation operation = step.event().operation();
      if (step.event().kind() != EventKind.CALL
          || step.execution() == RunStep.Execution.LIVE
          || !Responses.isHttp(operation)) {
        continue;
      }
      RecordedRequest request = RecordedRequest.decode(operation.request());
      Dependency dependency =
          declarations
              .findDependency(request.method(), operation.target() + request.getPath())
              .orElse(null);
      Dependency.Kind kind = dependency == null ? Dependency.Kind.OPAQUE : dependency.kind();
      if (kind == Dependency.Kind.EFFECT
          || (kind == Dependency.Kind.OPAQUE && !Responses.hasSafeMethod(request))) {
        calls.add(new OutsideCall(index, step, request, dependency));
      }
    }
    return calls;
  }

  /** Selects the calls that were accepted, counting those with equal idempotency keys once. */
  static List<OutsideCall> selectAccepted(List<OutsideCall> calls) {
    Set<String> idempotencyKeys = new HashSet<>();
    List<OutsideCall> accepted = new ArrayList<>();
    for (OutsideCall call : calls) {
      boolean successful =
          call.findResponse().filter(response -> response.status() / 100 == 2).isPresent();
      if (successful
          && call.findIdempotencyKey()
              .map(key -> idempotencyKeys.add(call.getAddress() + " " + key))
              .orElse(true)) {
        accepted.add(call);
      }
    }
    return accepted;
  }

  boolean isDeclaredEffect() {
    return dependency != null && dependency.kind() == Dependency.Kind.EFFECT;
  }

  boolean isRepeatable() {
    return dependency != null && dependency.repeatable();
  }

  /** Returns the method and {@code host:port/path}. */
  String getAddress() {
    return request.method() + " " + step.event().operation().target() + request.getPath();
  }

  Optional<RecordedResponse> findResponse() {
    return Responses.decodeResponse(step.event().operation());
  }

  /** Describes the query and body, without the idempotency key. */
  String describeArguments() {
    return Text.parseFields(request).stream()
        .filter(field -> !isIdempotencyField(field))
        .map(field -> field.name() + "=" + field.value())
        .sorted()
        .collect(Collectors.joining("&"));
  }

  private Optional<String> findIdempotencyKey() {
    Optional<String> key =
        getKeyLocation().location() == Dependency.IdempotencyKey.Location.HEADER
            ? HttpHeader.findValue(request.headers(), getKeyLocation().name())
            : Text.parseFields(request).stream()
                .filter(this::isIdempotencyField)
                .map(Text.Field::value)
                .findFirst();
    return key.filter(value -> !value.isEmpty());
  }

  private boolean isIdempotencyField(Text.Field field) {
    return getKeyLocation().location() == Dependency.IdempotencyKey.Location.FIELD
        && field.name().equals(getKeyLocation().name());
  }

  private Dependency.IdempotencyKey getKeyLocation() {
    return dependency == null ? Dependency.IdempotencyKey.DEFAULT : dependency.idempotencyKey();
  }
}
