package io.raceproof.oracle.outcome;

import io.raceproof.payload.IdempotencyKeys;
import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.config.Dependency;
import io.raceproof.protocol.event.Completion;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.http.RecordedRequest;
import io.raceproof.protocol.run.Run;
import io.raceproof.protocol.run.RunStep;
import java.net.HttpURLConnection;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A call that left the sandbox and may have changed something there.
 *
 * @param index the index of {@code step} in its run
 * @param effect the declaration, if the call is a declared effect
 * @param presumedAccepted whether the call counts as accepted although its caller's timeout expired
 */
public record OutsideCall(
    int index, RunStep step, @Nullable Dependency effect, boolean presumedAccepted) {
  /**
   * Lists the run's stubbed calls, except declared queries and undeclared calls with a safe method.
   * With {@code acceptsTimeouts}, a repeatable effect that timed out is presumed to be accepted.
   */
  public static List<OutsideCall> listAll(
      Run run, Declarations declarations, boolean acceptsTimeouts) {
    List<OutsideCall> calls = new ArrayList<>();
    for (int index = 0; index < run.steps().size(); index++) {
      RunStep step = run.steps().get(index);
      if (step.event().kind() != EventKind.CALL || step.execution() == RunStep.Execution.LIVE) {
        continue;
      }
      Optional<Dependency> dependency =
          Messages.decodeRequest(step.event())
              .flatMap(
                  request ->
                      declarations.findDependency(
                          request.method(), step.event().operation().target() + request.getPath()));
      Dependency.Kind kind = dependency.map(Dependency::kind).orElse(Dependency.Kind.OPAQUE);
      if (kind == Dependency.Kind.EFFECT) {
        Dependency effect = dependency.orElseThrow();
        boolean timedOut = step.event().operation().completion() == Completion.TIMED_OUT;
        calls.add(
            new OutsideCall(
                index, step, effect, acceptsTimeouts && timedOut && effect.repeatable()));
      } else if (kind == Dependency.Kind.OPAQUE && !Messages.hasSafeMethod(step.event())) {
        calls.add(new OutsideCall(index, step, null, /* presumedAccepted= */ false));
      }
    }
    return calls;
  }

  /**
   * Selects the calls that were accepted, counting those with equal idempotency keys once. Status
   * 303 points to the result of a request that has been processed.
   */
  public static List<OutsideCall> selectAccepted(List<OutsideCall> calls) {
    Set<String> idempotencyKeys = new HashSet<>();
    List<OutsideCall> accepted = new ArrayList<>();
    for (OutsideCall call : calls) {
      if ((call.presumedAccepted
              || Messages.decodeResponse(call.getEvent())
                  .filter(
                      response ->
                          response.status() / 100 == 2
                              || response.status() == HttpURLConnection.HTTP_SEE_OTHER)
                  .isPresent())
          && call.findIdempotencyKey().map(idempotencyKeys::add).orElse(true)) {
        accepted.add(call);
      }
    }
    return accepted;
  }

  /**
   * Counts the calls that were or may have been accepted, those with equal idempotency keys once.
   * Only a reply of status 4xx shows a refusal: a timeout, a redirect or a server error does not.
   */
  public static long countUnrefused(List<OutsideCall> calls) {
    Set<String> idempotencyKeys = new HashSet<>();
    return calls.stream()
        .filter(
            call ->
                Messages.decodeResponse(call.getEvent())
                    .filter(response -> response.status() / 100 == 4)
                    .isEmpty())
        .filter(call -> call.findIdempotencyKey().map(idempotencyKeys::add).orElse(true))
        .count();
  }

  public Event getEvent() {
    return step.event();
  }

  public int getActor() {
    return step.actorIndex();
  }

  public RecordedRequest getRequest() {
    return Messages.decodeRequest(step.event()).orElseThrow();
  }

  /** Returns the method and {@code host:port/path}. */
  public String getAddress() {
    RecordedRequest request = getRequest();
    return request.method() + " " + step.event().operation().target() + request.getPath();
  }

  /** Lists the query and body, without the idempotency key. */
  public List<Leaf> listArguments() {
    List<String> keyPaths =
        IdempotencyKeys.listKeyFields(getRequest(), getKeyLocation()).stream()
            .map(IdempotencyKeys.Field::path)
            .toList();
    return Messages.listArguments(step.event()).stream()
        .filter(leaf -> !keyPaths.contains(leaf.path()))
        .toList();
  }

  public Set<String> collectArgumentWords() {
    return Tokens.collectWords(
        Stream.concat(
            Stream.of(getRequest().getPath()), listArguments().stream().map(Leaf::value)));
  }

  /** Returns the key, qualified by the route. */
  public Optional<String> findIdempotencyKey() {
    return IdempotencyKeys.findKey(
        step.event().operation().target(), getRequest(), getKeyLocation());
  }

  private Dependency.IdempotencyKey getKeyLocation() {
    return effect == null ? Dependency.IdempotencyKey.DEFAULT : effect.idempotencyKey();
  }
}
