package io.raceproof.replay.oracle;

import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.ValueSummary;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Decides from behavior whether an actor of the suspect run noticed a conflict or was refused. */
final class Awareness {
  private final MaskedRun suspect;
  private final List<MaskedRun> references;
  private final KeyRoles roles;
  private final Map<ActorInRun, Behavior> behaviors = new HashMap<>();

  private final Map<List<Integer>, Optional<MaskedRun>> baselines = new HashMap<>();
  private final Map<Integer, Boolean> refusals = new HashMap<>();

  Awareness(MaskedRun suspect, List<MaskedRun> references, KeyRoles roles) {
    this.suspect = suspect;
    this.references = references;
    this.roles = roles;
  }

  Behavior getBehavior(MaskedRun run, int actor) {
    return behaviors.computeIfAbsent(
        new ActorInRun(run, actor), unused -> Behavior.of(run, actor, roles));
  }

  /**
   * Finds the longest run without {@code other} in which {@code actor} acts as in the suspect run.
   * One exists exactly when the actor was unaware of {@code other}.
   */
  Optional<MaskedRun> findBaseline(int actor, int other) {
    return baselines.computeIfAbsent(List.of(actor, other), unused -> selectBaseline(actor, other));
  }

  private Optional<MaskedRun> selectBaseline(int actor, int other) {
    return references.stream()
        .filter(
            run ->
                run.actorOrder().contains(actor)
                    && !run.actorOrder().contains(other)
                    && actsAsIn(run, actor))
        .max(
            Comparator.<MaskedRun>comparingInt(run -> run.actorOrder().size())
                .thenComparingInt(run -> run.actorOrder().indexOf(actor)));
  }

  boolean areMutuallyUnaware(int actor, int other) {
    return findBaseline(actor, other).isPresent() && findBaseline(other, actor).isPresent();
  }

  /** Whether the actor answered differently than alone, skipped a mutation or lost a claim. */
  boolean wasRefused(int actor) {
    return refusals.computeIfAbsent(actor, this::actsUnlikeAlone);
  }

  private boolean actsUnlikeAlone(int actor) {
    Behavior actual = getBehavior(suspect, actor);
    return references.stream()
        .filter(run -> run.actorOrder().equals(List.of(actor)))
        .anyMatch(
            solo -> {
              Behavior alone = getBehavior(solo, actor);
              return !actual.responseClasses().equals(alone.responseClasses())
                  || actual.skipsActionOf(alone)
                  || (hasLostClaim(solo, actor) && !writesBackAsIn(solo, actor));
            });
  }

  /**
   * Names a mutation or outside call after step {@code index} that no reference run makes, and that
   * may therefore repair a conflict.
   */
  Optional<String> findCompensation(int index) {
    Stream<String> writes =
        suspect
            .streamAccesses()
            .filter(
                access ->
                    access.index() > index
                        && access.isWrite()
                        && isNovel(Behavior.Action.of(access), access.getActor()))
            .map(access -> "a write to " + access.getName());
    Stream<String> calls =
        suspect.outsideCalls().stream()
            .filter(
                call ->
                    call.index() > index
                        && isNovel(Behavior.Action.of(call), call.step().actorIndex()))
            .map(OutsideCall::getAddress);
    return Stream.concat(calls, writes).findFirst();
  }

  /**
   * Whether the actor makes a read-modify-write of {@code solo} all the same, as after a rate
   * limiter's script.
   */
  private boolean writesBackAsIn(MaskedRun solo, int actor) {
    Set<String> commands = collectCommands(solo, actor);
    return commands.containsAll(collectCommands(suspect, actor))
        && StaleRead.listAll(suspect).stream()
            .filter(
                stale -> stale.getReader() == actor && stale.read().getType() == AccessType.READ)
            .anyMatch(
                stale ->
                    stale
                        .streamLaterWrites(suspect)
                        .anyMatch(
                            write ->
                                write.getType() != AccessType.INCREMENT
                                    && write.access().after().kind() != ValueSummary.Kind.UNKNOWN
                                    && write.access().after().kind() != ValueSummary.Kind.ABSENT
                                    && write.overlaps(stale.read())))
        && suspect
            .streamAccesses(actor)
            .noneMatch(access -> access.getType() == AccessType.FAILED_CLAIM);
  }

  private boolean isNovel(Behavior.Action action, int actor) {
    return getBehavior(suspect, actor).actions().contains(action)
        && references.stream().noneMatch(run -> getBehavior(run, actor).actions().contains(action));
  }

  private boolean actsAsIn(MaskedRun run, int actor) {
    Behavior actual = getBehavior(suspect, actor);
    Behavior expected = getBehavior(run, actor);
    // An actor that ignores a lost claim is still unaware: it writes what it would have written.
    return actual.responseClasses().equals(expected.responseClasses())
        && actual.actions().equals(expected.actions())
        && (!hasLostClaim(run, actor)
            || collectCommands(run, actor).containsAll(collectCommands(suspect, actor)));
  }

  /**
   * Whether the last attempt of a conditional write or script ended differently than in {@code
   * run}.
   */
  private boolean hasLostClaim(MaskedRun run, int actor) {
    return run.streamWrites(actor).anyMatch(this::failsInSuspect);
  }

  /** Whether the last attempt at the write {@code expected} failed or got another reply. */
  private boolean failsInSuspect(StepAccess expected) {
    StepAccess actual =
        suspect
            .streamAccesses(expected.getActor())
            .filter(access -> access.getType() != AccessType.READ && access.repeats(expected))
            .reduce((earlier, later) -> later)
            .orElse(null);
    if (actual == null) {
      return false;
    }
    boolean sameReply =
        actual.getEvent().operation().response().equals(expected.getEvent().operation().response());
    return actual.getType() == AccessType.FAILED_CLAIM
        || (actual.getType() == AccessType.UPDATE && !sameReply);
  }

  /** Collects the actor's overwrites and inserts, with their values. */
  static Set<String> collectCommands(MaskedRun run, int actor) {
    return run.streamWrites(actor)
        .filter(write -> write.isOverwrite() || InsertedRows.isInsert(write))
        .map(run::maskCommand)
        .collect(Collectors.toSet());
  }

  private record ActorInRun(MaskedRun run, int actor) {}
}
