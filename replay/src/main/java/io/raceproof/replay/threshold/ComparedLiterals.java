package io.raceproof.replay.threshold;

import io.raceproof.oracle.outcome.Tokens;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.run.Run;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.stores.api.StoreDrivers;
import java.math.BigDecimal;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The numbers with which the statements and scripts of a run may compare {@code key}. */
public record ComparedLiterals(Resource key) {
  /** An assignment has the operator of an equality, and precedes every condition. */
  private static final Pattern BEFORE_CONDITIONS =
      Pattern.compile("(?is)^update\\b.*?(?:\\b(?:where|case)\\b|$)");

  private static final Pattern OPERAND = Pattern.compile("[=<>%]\\s*+(\\d{1,9})(?![\\w.])");

  /**
   * Lists none unless an actor uses the key both before and after another's write. Omits the key's
   * own ids, and the flags 0 and 1.
   */
  public List<BigDecimal> listNumbers(Run run) {
    List<RunStep> steps = run.steps().stream().filter(step -> usesKey(step.event())).toList();
    long switchCount =
        IntStream.range(1, steps.size())
            .filter(index -> steps.get(index).actorIndex() != steps.get(index - 1).actorIndex())
            .count();
    Set<String> ids = Tokens.collectWords(key.key());
    return steps.stream()
        .filter(step -> switchCount > 1)
        .flatMap(step -> streamOperands(step.event()))
        .filter(number -> !ids.contains(number))
        .map(BigDecimal::new)
        .filter(number -> number.compareTo(BigDecimal.ONE) > 0)
        .distinct()
        .toList();
  }

  private boolean usesKey(Event event) {
    return event.kind() == EventKind.COMMAND
        && event.accesses().stream().anyMatch(access -> access.resource().overlaps(key));
  }

  private static Stream<String> streamOperands(Event command) {
    return StoreDrivers.findDriver(command.operation().protocol()).stream()
        .map(
            driver -> BEFORE_CONDITIONS.matcher(driver.describeOperation(command)).replaceFirst(""))
        .flatMap(text -> OPERAND.matcher(text).results())
        .map(match -> match.group(1));
  }
}
