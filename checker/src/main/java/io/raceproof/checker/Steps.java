package io.raceproof.checker;

import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.config.Dependency;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.http.RecordedRequest;
import io.raceproof.protocol.run.RunStep;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Properties of single steps and events. */
final class Steps {
  private Steps() {}

  /** Whether {@code step} is a call that left the sandbox. */
  static boolean isOutsideCall(RunStep step) {
    return step.event().kind() == EventKind.CALL && step.execution() != RunStep.Execution.LIVE;
  }

  static RecordedRequest decodeRequest(Event call) {
    return RecordedRequest.decode(call.operation().request());
  }

  /** Returns the method and {@code host:port/path}. */
  static String describeCall(Event call) {
    return decodeRequest(call).method() + " " + getAddress(call);
  }

  private static String getAddress(Event call) {
    return call.operation().target() + decodeRequest(call).getPath();
  }

  static Optional<Dependency> findDependency(Event call, Declarations declarations) {
    return declarations.findDependency(decodeRequest(call).method(), getAddress(call));
  }

  static Stream<Resource> streamResources(Event event, Predicate<AccessType> typeFilter) {
    return event.accesses().stream()
        .filter(access -> typeFilter.test(access.type()))
        .map(Access::resource);
  }

  static boolean hasAccess(Event event, Predicate<AccessType> typeFilter) {
    return streamResources(event, typeFilter).findAny().isPresent();
  }

  static boolean hasAccess(Event event, Predicate<AccessType> typeFilter, Resource resource) {
    return streamResources(event, typeFilter).anyMatch(resource::overlaps);
  }

  /** A query may read from a snapshot, and its result may depend on rows that its accesses omit. */
  static boolean isSql(Event event) {
    return event.operation().protocol() == Protocol.SQL;
  }
}
