package io.raceproof.replay.oracle;

import io.raceproof.payload.HttpBodies;
import io.raceproof.protocol.event.KeyPattern;
import io.raceproof.protocol.finding.Harm;
import io.raceproof.protocol.finding.ScheduleStep;
import io.raceproof.protocol.run.RunStep;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** An outside effect was accepted more often than in any serial run. */
final class DuplicateEffectRule implements HarmRule {
  private static final Pattern SUCCESS_CODE = Pattern.compile("0+|20[0-2]");

  @Override
  public Optional<Judgment> evaluate(Comparison comparison) {
    // One call repeated while another is skipped leaves the total unchanged, so count both ways.
    List<Grouping> groupings =
        List.of(
            (run, call) -> KeyPattern.inferPattern(call.getAddress()),
            (run, call) -> run.mask().maskText(call.getAddress() + " " + call.describeArguments()));
    return HarmRule.selectMostSevere(
        groupings.stream()
            .flatMap(
                grouping ->
                    grouping.groupCalls(comparison.suspect()).entrySet().stream()
                        .map(
                            group ->
                                judgeGroup(
                                    comparison, grouping, group.getKey(), group.getValue()))));
  }

  /**
   * Judges the suspect run's {@code calls} if it has more of them under {@code key} than any serial
   * run.
   */
  private static Optional<Judgment> judgeGroup(
      Comparison comparison, Grouping grouping, String key, List<OutsideCall> calls) {
    int serialCount =
        comparison.listSerialRuns().stream()
            .mapToInt(run -> grouping.groupCalls(run).getOrDefault(key, List.of()).size())
            .max()
            .orElseThrow();
    return calls.size() > Math.max(1, serialCount)
        ? Optional.of(judgeSurplus(comparison, calls, serialCount))
        : Optional.empty();
  }

  private static Judgment judgeSurplus(
      Comparison comparison, List<OutsideCall> calls, int serialCount) {
    OutsideCall last = calls.get(calls.size() - 1);
    String summary =
        last.getAddress()
            + describeSubject(comparison.inputs(), calls)
            + " was accepted "
            + Phrases.describeCount(calls.size())
            + ", but at most "
            + Phrases.describeCount(serialCount)
            + " in any serial order";
    if (!last.isDeclaredEffect()) {
      return new Judgment.Undecided(
          summary + "; the call is not declared as an effect", Remedies.declareEffect(last));
    }
    if (calls.stream().map(call -> classifyReply(comparison, call)).distinct().count() > 1) {
      return new Judgment.Undecided(
          summary + "; the replies differ, so one may be a refusal",
          "wait for an occurrence with equal replies");
    }
    if (!last.isRepeatable() && !areDistinctAcceptances(comparison.inputs(), calls)) {
      return new Judgment.Undecided(
          summary + "; the recording does not show that the third party accepts a repeat",
          Remedies.declareEffect(last));
    }
    DiagnosisBuilder diagnosis = new DiagnosisBuilder(comparison);
    diagnosis.blameChecks();
    calls.forEach(call -> diagnosis.markStep(call.index(), ScheduleStep.Mark.DUPLICATE_EFFECT));
    return diagnosis.build(Harm.DUPLICATE_EFFECT, summary);
  }

  /** Classifies a reply without the words that it echoes from its request. */
  private static List<String> classifyReply(Comparison comparison, OutsideCall call) {
    Set<String> echoed = Text.splitTokens(call.describeArguments()).collect(Collectors.toSet());
    return Text.splitTokens(
            Responses.classifyResponse(
                call.step().event().operation(), comparison.suspect().mask()))
        .filter(word -> !echoed.contains(word))
        .toList();
  }

  /**
   * Whether production accepted each call, and did not answer them with one and the same receipt
   * id.
   */
  private static boolean areDistinctAcceptances(Inputs inputs, List<OutsideCall> calls) {
    List<String> bodies =
        calls.stream()
            .flatMap(call -> call.findResponse().stream())
            .map(response -> Text.decodeBytes(HttpBodies.decodeBody(response)))
            .distinct()
            .toList();
    boolean sameReceipt =
        bodies.size() == 1
            && Text.splitTokens(bodies.get(0))
                .anyMatch(
                    token ->
                        Text.containsDigit(token)
                            && !SUCCESS_CODE.matcher(token).matches()
                            && !inputs.isDataToken(token));
    return !sameReceipt
        && calls.stream().allMatch(call -> call.step().execution() == RunStep.Execution.RECORDED);
  }

  /** Names the request parameters that all of {@code calls} carry, such as the order id. */
  private static String describeSubject(Inputs inputs, List<OutsideCall> calls) {
    List<String> shared =
        Text.parseFields(calls.get(0).request()).stream()
            .filter(
                field ->
                    field.value().length() <= 40
                        && !inputs.findRequestTokens(field.value()).isEmpty()
                        && calls.stream()
                            .allMatch(call -> Text.parseFields(call.request()).contains(field)))
            .limit(3)
            .map(field -> (field.name() + " " + field.value()).strip())
            .toList();
    return shared.isEmpty() ? "" : " for " + String.join(", ", shared);
  }

  private interface Grouping {
    String computeKey(MaskedRun run, OutsideCall call);

    default Map<String, List<OutsideCall>> groupCalls(MaskedRun run) {
      return OutsideCall.selectAccepted(run.outsideCalls()).stream()
          .collect(
              Collectors.groupingBy(
                  call -> computeKey(run, call), TreeMap::new, Collectors.toList()));
    }
  }
}
