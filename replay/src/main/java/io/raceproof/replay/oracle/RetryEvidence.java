package io.raceproof.replay.oracle;

import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.http.HttpHeader;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.protocol.witness.PatternUsage;
import io.raceproof.stores.redis.model.RedisDelivery;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Finds signs that an actor which failed in the suspect run gets another attempt after the run
 * ends.
 */
final class RetryEvidence {
  private static final Set<Integer> RETRY_STATUSES = Set.of(202, 423, 425, 429, 503);
  private static final Set<Protocol> BROKERS = Set.of(Protocol.KAFKA, Protocol.RABBITMQ);

  private RetryEvidence() {}

  /** Describes the first sign, given the run {@code reference} in which the actor succeeds. */
  static Optional<String> find(Comparison comparison, MaskedRun reference, int actor) {
    MaskedRun suspect = comparison.suspect();
    if (asksForRetry(suspect, actor) && !asksForRetry(reference, actor)) {
      return Optional.of("its response asks the client to retry");
    }
    Set<Behavior.Action> expected = comparison.awareness().getBehavior(reference, actor).actions();
    Set<Behavior.Action> actual = comparison.awareness().getBehavior(suspect, actor).actions();
    List<Operation> deliveries =
        suspect.steps().stream()
            .filter(
                step ->
                    step.actorIndex() == actor
                        && step.event().kind() == EventKind.ENTRY
                        && !step.event().messages().isEmpty())
            .map(step -> step.event().operation())
            .toList();
    Predicate<RunStep> onOwnQueue =
        step ->
            step.actorIndex() == actor
                && step.event().kind() == EventKind.COMMAND
                && deliveries.stream()
                    .filter(delivery -> delivery.protocol() == step.event().operation().protocol())
                    .flatMap(RetryEvidence::streamQueueNames)
                    .anyMatch(Text.decodeRequest(step.event())::contains);
    return suspect
        .streamWrites(actor)
        .filter(
            write ->
                actual.contains(Behavior.Action.of(write))
                    && !expected.contains(Behavior.Action.of(write)))
        .filter(
            write ->
                onOwnQueue.test(write.step())
                    || BROKERS.contains(write.getEvent().operation().protocol())
                    || comparison.roles().hasUsage(suspect.maskKey(write), PatternUsage::consumed))
        .findFirst()
        .map(
            write ->
                "it queues the work in " + write.getResource().key() + ", which has a consumer")
        .or(
            () ->
                reference.steps().stream()
                            .filter(step -> step.event().messages().isEmpty())
                            .anyMatch(onOwnQueue)
                        && suspect.steps().stream().noneMatch(onOwnQueue)
                    ? Optional.of("it leaves its message unacknowledged")
                    : Optional.empty());
  }

  private static Stream<String> streamQueueNames(Operation delivery) {
    return delivery.protocol() == Protocol.REDIS
        ? RedisDelivery.fromBytes(delivery.request()).getMessages().stream()
            .map(message -> Text.decodeBytes(message.key()))
        : Stream.of(delivery.target());
  }

  private static boolean asksForRetry(MaskedRun run, int actor) {
    return run.listAnswers(actor).stream()
        .flatMap(answer -> Responses.decodeResponse(answer).stream())
        .anyMatch(
            response ->
                RETRY_STATUSES.contains(response.status())
                    || HttpHeader.findValue(response.headers(), "retry-after").isPresent());
  }
}
