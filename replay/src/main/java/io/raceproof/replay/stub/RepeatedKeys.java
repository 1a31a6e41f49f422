package io.raceproof.replay.stub;

import io.raceproof.payload.IdempotencyKeys;
import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.config.Dependency;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.http.RecordedRequest;
import io.raceproof.protocol.http.RecordedResponse;
import io.raceproof.replay.plan.Events;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Answers the calls of one run that repeat an idempotency key with the first one's receipt. Not
 * thread-safe.
 */
public final class RepeatedKeys {
  private final Declarations declarations;
  private final Map<String, Operation> receiptsByKey = new HashMap<>();

  /**
   * Shared by a plan's runs, so that a key's receipt does not depend on which actor sends it first.
   */
  private final Map<String, Operation> planReceiptsByKey;

  public RepeatedKeys(Declarations declarations) {
    this(declarations, new HashMap<>());
  }

  private RepeatedKeys(Declarations declarations, Map<String, Operation> planReceiptsByKey) {
    this.declarations = declarations;
    this.planReceiptsByKey = planReceiptsByKey;
  }

  /** Returns the instance for a further run of the same plan. */
  public RepeatedKeys startRun() {
    return new RepeatedKeys(declarations, planReceiptsByKey);
  }

  /**
   * Returns the operation whose outcome answers {@code call}. If {@code recorded} had the same key,
   * it shows how the third party treats a repeat, and stands.
   */
  public Operation selectOutcome(Event call, Event recorded) {
    Operation outcome = recorded.operation();
    Optional<String> key = findKey(call);
    if (key.isEmpty() || key.equals(findKey(recorded))) {
      return outcome;
    }
    if (outcome.completion() == Completion.REPLIED
        && RecordedResponse.decode(outcome.response()).status() / 100 == 2) {
      receiptsByKey.put(key.get(), planReceiptsByKey.computeIfAbsent(key.get(), unused -> outcome));
    }
    return receiptsByKey.getOrDefault(key.get(), outcome);
  }

  public Set<String> collectKeys(Stream<Event> events) {
    return events
        .filter(event -> event.kind() == EventKind.CALL && Events.isHttpExchange(event))
        .flatMap(event -> findKey(event).stream())
        .collect(Collectors.toSet());
  }

  /** Returns the key of {@code call}, if that is a declared effect which has one. */
  private Optional<String> findKey(Event call) {
    String target = call.operation().target();
    RecordedRequest request = RecordedRequest.decode(call.operation().request());
    return declarations
        .findDependency(request.method(), target + request.getPath())
        .filter(dependency -> dependency.kind() == Dependency.Kind.EFFECT)
        .flatMap(effect -> IdempotencyKeys.findKey(target, request, effect.idempotencyKey()));
  }
}
