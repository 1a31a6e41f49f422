package io.raceproof.replay.oracle;

import io.raceproof.payload.HttpBodies;
import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.config.ResourceDeclaration;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.KeyPattern;
import io.raceproof.protocol.event.Protocol;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.ValueSummary;
import io.raceproof.protocol.witness.PatternUsage;
import io.raceproof.replay.run.Experiment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Tells business state from bookkeeping: metrics, audit records and queues.
 *
 * <p>A key is bookkeeping if the runs only add to it and no actor decides anything by it. A queue
 * counts as bookkeeping because its consumers run, and the state that they leave is judged.
 */
final class KeyRoles {
  /** A hash or UUID derived from an entity's id, which no request then contains. */
  private static final Pattern DIGEST =
      Pattern.compile("\\p{XDigit}{16}|\\p{XDigit}{4}-\\p{XDigit}{12}");

  private final Map<Resource, Boolean> businessByKey = new HashMap<>();
  private final Map<Resource, List<RunAccess>> accessesByKey = new HashMap<>();
  private final Experiment experiment;
  private final List<MaskedRun> runs;
  private final Declarations declarations;
  private final Inputs inputs;

  /** {@code runs} starts with the suspect run. */
  KeyRoles(Experiment experiment, List<MaskedRun> runs, Declarations declarations, Inputs inputs) {
    this.experiment = experiment;
    this.runs = runs;
    this.declarations = declarations;
    this.inputs = inputs;
    for (MaskedRun run : runs) {
      run.streamAccesses()
          .forEach(
              access ->
                  accessesByKey
                      .computeIfAbsent(run.maskKey(access), key -> new ArrayList<>())
                      .add(new RunAccess(run, access)));
    }
    // Only DuplicateEffectRule can tell whether a third party really accepts a surplus call.
    runs.get(0)
        .cells()
        .streamCells()
        .filter(Cell::isEffect)
        .map(Cell::getKey)
        .filter(
            key ->
                runs.stream()
                    .skip(1)
                    .allMatch(run -> countEffects(run, key) < countEffects(runs.get(0), key)))
        .forEach(key -> businessByKey.put(key, false));
  }

  /** Whether a difference in the masked {@code key} can be a harm. */
  boolean isBusiness(Resource key) {
    return businessByKey.computeIfAbsent(
        key,
        unused ->
            findDeclaredKind(key)
                .map(kind -> kind == ResourceDeclaration.Kind.BUSINESS)
                .orElseGet(() -> inferBusiness(key)));
  }

  boolean isDeclared(Resource key, ResourceDeclaration.Kind kind) {
    return findDeclaredKind(key).equals(Optional.of(kind));
  }

  /**
   * Whether the last write to {@code key} matters: the key is no gauge that everyone sets and
   * nobody reads.
   */
  boolean isOrderSensitive(Resource key) {
    return isBusiness(key)
        && (isEntityScoped(key)
            || isDeclared(key, ResourceDeclaration.Kind.BUSINESS)
            || hasUsage(key, PatternUsage::read)
            || streamAccesses(key).anyMatch(each -> each.access.isPlainRead()));
  }

  /** Whether the key, or a field written in it, is named after an order, user or other entity. */
  boolean isEntityScoped(Resource key) {
    return streamAccesses(key)
        .map(each -> each.access.getName())
        .anyMatch(
            name ->
                DIGEST.matcher(name).find()
                    || Text.splitTokens(name).anyMatch(inputs::isDataToken));
  }

  /** Whether the fleet's usage of the pattern of {@code key} satisfies {@code condition}. */
  boolean hasUsage(Resource key, Predicate<PatternUsage> condition) {
    long patternId = KeyPattern.hashPattern(unmaskKey(key));
    return experiment.patternUsages().stream()
        .anyMatch(usage -> usage.patternId() == patternId && condition.test(usage));
  }

  /**
   * Returns a concrete key that the masked {@code key} stands for, from the suspect run if
   * possible.
   */
  String unmaskKey(Resource key) {
    return streamAccesses(key)
        .map(each -> each.access.getResource().key())
        .findFirst()
        .orElse(key.key());
  }

  private Optional<ResourceDeclaration.Kind> findDeclaredKind(Resource key) {
    return declarations.resources().stream()
        .filter(declaration -> declaration.keys().matches(unmaskKey(key)))
        .map(ResourceDeclaration::kind)
        .findFirst();
  }

  private static int countEffects(MaskedRun run, Resource key) {
    return run.cells()
        .streamCells()
        .filter(
            cell ->
                cell.isEffect()
                    && KeyPattern.inferPattern(cell.resource().key())
                        .equals(KeyPattern.inferPattern(key.key())))
        .mapToInt(cell -> Integer.parseInt(run.cells().getValue(cell)))
        .sum();
  }

  private boolean inferBusiness(Resource key) {
    return key.store().equals(Cell.EFFECT_STORE)
        || streamAccesses(key)
            .anyMatch(
                each ->
                    each.access.isWrite()
                        ? !isAddition(key, each) || isBusinessRow(each)
                        : isCheck(each));
  }

  private boolean isAddition(Resource key, RunAccess write) {
    if (write.access.getType() == AccessType.INCREMENT) {
      return isMetric(key, write.access.access()) || addsDuration(write);
    }
    if (write.run.startsReplacement(write.access)) {
      return false;
    }
    // Trimming a log and acknowledging a message change no business state either.
    boolean queueOrLog =
        write.access.getEvent().operation().protocol() != Protocol.SQL
            && streamAccesses(key)
                .anyMatch(
                    each -> each.access.getType() == AccessType.APPEND || isDelivery(each.access));
    return write.access.getType() == AccessType.APPEND || queueOrLog || isAnonymousRecord(write);
  }

  /** Whether code that times itself added an amount that changes with the clock. */
  private static boolean addsDuration(RunAccess increment) {
    return increment.run.measuresDuration(increment.access.getActor())
        && increment.run.mask().isNoisyNumber(increment.access.getName());
  }

  private static boolean isDelivery(StepAccess access) {
    return access.getEvent().kind() == EventKind.ENTRY;
  }

  private boolean isMetric(Resource key, Access increment) {
    if (hasUsage(key, usage -> usage.rewritten() && usage.read())) {
      return false;
    }
    if (increment.before().kind() == ValueSummary.Kind.UNKNOWN) {
      return !isEntityScoped(key);
    }
    long amount = increment.after().number() - increment.before().number();
    return amount == 1
        || !(isEntityScoped(key)
            || (amount != -1 && inputs.isDataToken(Long.toString(Math.abs(amount)))));
  }

  /**
   * Whether the write creates a record under a generated name that no response or other key refers
   * to.
   */
  private boolean isAnonymousRecord(RunAccess write) {
    ValueMask mask = write.run.mask();
    if (!ValueMask.containsPlaceholder(mask.maskText(write.access.getName()))) {
      return false;
    }
    // A spare token expires, unlike a spare order. It matters only if some order refuses to issue
    // it.
    boolean neverRefused =
        runs.stream()
                .map(run -> run.classifyResponses(write.access.getActor()))
                .filter(classes -> !classes.isEmpty())
                .distinct()
                .count()
            <= 1;
    if (neverRefused
        && write.run.finalState().entries().stream()
            .anyMatch(
                entry ->
                    entry.expiring()
                        && entry.key().equals(write.access.getResource().withoutField())
                        && !mask.maskText(entry.key().key()).equals(entry.key().key()))) {
      return true;
    }
    int actor = write.access.getActor();
    Set<String> publishedTokens =
        Stream.concat(
                write.run.listAnswers(actor).stream()
                    .flatMap(answer -> Responses.decodeResponse(answer).stream())
                    .map(response -> Text.decodeBytes(HttpBodies.decodeBody(response))),
                write
                    .run
                    .streamWrites(actor)
                    .filter(
                        other ->
                            other.getType() != AccessType.APPEND
                                && !other.overlaps(write.access)
                                && other.index() != write.access.index())
                    .map(other -> Text.decodeRequest(other.getEvent())))
            .flatMap(Text::splitTokens)
            .collect(Collectors.toSet());
    return mask.findGeneratedIds(write.access.getName()).stream()
        .noneMatch(id -> Text.splitTokens(id).allMatch(publishedTokens::contains));
  }

  /** Whether the reader goes on to change that key, or to do more than count and log. */
  private static boolean isCheck(RunAccess read) {
    return read.access.isPlainRead()
        && read.run
            .streamWrites(read.access.getActor())
            .anyMatch(
                write ->
                    write.index() > read.access.index()
                        && (write.overlaps(read.access)
                            || (write.getType() != AccessType.INCREMENT
                                && write.getType() != AccessType.APPEND)));
  }

  private boolean isBusinessRow(RunAccess write) {
    return InsertedRows.isInsert(write.access)
        && InsertedRows.isBusinessRecord(write.run, write.access, inputs, this::hasUsage);
  }

  private Stream<RunAccess> streamAccesses(Resource key) {
    return accessesByKey.getOrDefault(key, List.of()).stream();
  }

  private record RunAccess(MaskedRun run, StepAccess access) {}
}
