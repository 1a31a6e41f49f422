package io.raceproof.replay.oracle;

import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.ConsumedValue;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.http.RecordedRequest;
import io.raceproof.protocol.run.Run;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.protocol.run.StoreState;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A run with its accesses, outside calls and masked outcome extracted. */
final class MaskedRun {
  private final Run run;
  private final ValueMask mask;
  private final List<StepAccess> accesses;
  private final List<OutsideCall> outsideCalls;
  private final Cells cells;

  MaskedRun(Run run, ValueMask mask, Declarations declarations, Set<Resource> ttlKeys) {
    this.run = run;
    this.mask = mask;
    accesses = StepAccess.listAll(run);
    outsideCalls = OutsideCall.listAll(run, declarations);
    cells =
        new Cells(
            run.finalState(),
            OutsideCall.selectAccepted(outsideCalls).stream()
                .filter(OutsideCall::isDeclaredEffect)
                .toList(),
            mask,
            ttlKeys);
  }

  /** Returns a function that masks any of {@code runs}, so that their outcomes are comparable. */
  static Function<Run, MaskedRun> createFactory(
      List<Run> runs, Inputs inputs, Declarations declarations, NoiseMask noise) {
    long clockSeconds = findClockSeconds(runs);
    IdSequences sequences = new IdSequences(runs, inputs);
    // A constant that equals an id by chance must be masked in all runs or in none.
    Set<String> allocatedIds =
        runs.stream()
            .flatMap(run -> sequences.findAllocatedIds(run).stream())
            .collect(Collectors.toSet());
    Set<Resource> ttlKeys = AccumulatedTtls.findKeys(runs);
    return run ->
        new MaskedRun(
            run,
            new ValueMask(run, inputs, clockSeconds, allocatedIds, noise),
            declarations,
            ttlKeys);
  }

  /** Returns the time that the services saw, which in a replay is the time of the recording. */
  private static long findClockSeconds(List<Run> runs) {
    return runs.stream()
        .map(Run::steps)
        .flatMap(ValueMask::streamConsumedValues)
        .filter(value -> value.source() == ConsumedValue.Source.EPOCH_NANOS)
        .map(value -> value.value() / 1_000_000_000)
        .findFirst()
        .or(
            () ->
                runs.stream()
                    .flatMap(run -> run.steps().stream())
                    .map(step -> step.event().position().startMicros() / 1_000_000)
                    .findFirst())
        .orElse(0L);
  }

  Set<String> classifyResponses(int actor) {
    return listAnswers(actor).stream()
        .map(answer -> Responses.classifyResponse(answer, mask))
        .collect(Collectors.toSet());
  }

  List<Integer> actorOrder() {
    return run.actorOrder();
  }

  List<RunStep> steps() {
    return run.steps();
  }

  StoreState finalState() {
    return run.finalState();
  }

  ValueMask mask() {
    return mask;
  }

  List<OutsideCall> outsideCalls() {
    return outsideCalls;
  }

  Cells cells() {
    return cells;
  }

  Stream<StepAccess> streamAccesses() {
    return accesses.stream();
  }

  Stream<StepAccess> streamAccesses(int actor) {
    return accesses.stream().filter(access -> access.getActor() == actor);
  }

  Stream<StepAccess> streamWrites(int actor) {
    return streamAccesses(actor).filter(StepAccess::isWrite);
  }

  Stream<StepAccess> streamWrites(Cell cell) {
    return accesses.stream().filter(access -> access.isWrite() && coversCell(access, cell));
  }

  Optional<StepAccess> findLastWrite(Cell cell) {
    return streamWrites(cell).reduce((earlier, later) -> later);
  }

  boolean coversCell(StepAccess access, Cell cell) {
    return mask.maskResource(access.getResource()).overlaps(cell.resource());
  }

  /** Whether {@code access} deletes a whole key that its actor goes on to fill again. */
  boolean startsReplacement(StepAccess access) {
    return access.getType() == AccessType.DELETE
        && access.getResource().field().isEmpty()
        && streamWrites(access.getActor())
            .anyMatch(
                later ->
                    later.index() > access.index()
                        && later.overlaps(access)
                        && (later.getType() == AccessType.APPEND
                            || !later.getResource().field().isEmpty()));
  }

  boolean answersMutation(int actor) {
    return listAnswers(actor).stream()
        .anyMatch(answer -> !Responses.hasSafeMethod(RecordedRequest.decode(answer.request())));
  }

  /** Whether the actor read the monotonic clock twice, or the wall clock twice in one method. */
  boolean measuresDuration(int actor) {
    List<ConsumedValue> values =
        ValueMask.streamConsumedValues(
                steps().stream().filter(step -> step.actorIndex() == actor).toList())
            .toList();
    List<Integer> callers =
        values.stream()
            .filter(value -> value.source() == ConsumedValue.Source.EPOCH_NANOS)
            .map(ConsumedValue::callerHash)
            .toList();
    return Set.copyOf(callers).size() < callers.size()
        || values.stream()
                .filter(value -> value.source() == ConsumedValue.Source.MONOTONIC_NANOS)
                .count()
            > 1;
  }

  Resource maskKey(StepAccess access) {
    return mask.maskResource(access.getResource().withoutField());
  }

  String maskCommand(StepAccess access) {
    return mask.maskText(Text.decodeRequest(access.getEvent()));
  }

  /** Returns the HTTP exchanges that the actor answered: those from outside, or else all. */
  List<Operation> listAnswers(int actor) {
    List<RunStep> entries =
        steps().stream()
            .filter(
                step ->
                    step.actorIndex() == actor
                        && step.event().kind() == EventKind.ENTRY
                        && Responses.isHttp(step.event().operation()))
            .toList();
    List<RunStep> injected =
        entries.stream().filter(step -> step.execution() == RunStep.Execution.INJECTED).toList();
    return (injected.isEmpty() ? entries : injected)
        .stream().map(step -> step.event().operation()).toList();
  }
}
