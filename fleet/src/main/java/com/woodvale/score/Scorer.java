package com.woodvale.score;

import com.woodvale.platform.Shop;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Attributes each finding to the flow whose namespace is a word of its contested key. A report is
 * true only on a bug's flow, and only if that key is not one of the flow's metrics or logs.
 */
public record Scorer(List<AuditedFlow> flows) {
  private static final Pattern WORD_SEPARATOR = Pattern.compile("[^a-z]+");
  private static final Set<String> BOOKKEEPING_NOUNS =
      Set.of("requests", "log", Shop.FINISHED_TASKS);

  public Score scoreFindings(
      List<Finding> findings, long queuedReplayCount, long replayedGatewayCallCount) {
    Map<String, FlowScore> scoresByNamespace = new LinkedHashMap<>();
    for (AuditedFlow flow : flows) {
      scoresByNamespace.put(
          flow.namespace(),
          new FlowScore(flow, new ArrayList<>(), new ArrayList<>(), new ArrayList<>()));
    }
    List<Finding> unattributed = new ArrayList<>();
    for (Finding finding : findings) {
      List<String> words =
          finding.resources().stream().limit(1).flatMap(WORD_SEPARATOR::splitAsStream).toList();
      FlowScore score =
          words.stream()
              .map(scoresByNamespace::get)
              .filter(Objects::nonNull)
              .findFirst()
              .orElse(null);
      if (score == null) {
        unattributed.add(finding);
      } else if (!finding.isReport()) {
        score.otherFindings().add(finding);
      } else if (score.audit().bug() && Collections.disjoint(words, BOOKKEEPING_NOUNS)) {
        score.trueReports().add(finding);
      } else {
        score.falseReports().add(finding);
      }
    }
    return new Score(
        List.copyOf(scoresByNamespace.values()),
        unattributed,
        queuedReplayCount,
        replayedGatewayCallCount);
  }
}
