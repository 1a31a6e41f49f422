package io.raceproof.server.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.raceproof.protocol.finding.Decision;
import io.raceproof.protocol.finding.OutcomeDecision;
import io.raceproof.protocol.finding.OutcomeKey;
import io.raceproof.protocol.json.Json;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Reads and writes the configuration's section {@code decisions}. */
public final class DecisionYaml {
  /** The characters that JSON leaves in a string, and that YAML rejects or folds there. */
  private static final Pattern YAML_SPECIAL =
      Pattern.compile("[\\x7f-\\x9f\\u2028\\u2029\\ufeff\\ufffe\\uffff]");

  private DecisionYaml() {}

  public static String formatDecisions(List<OutcomeDecision> decisions) {
    return decisions.isEmpty()
        ? "decisions: []\n"
        : decisions.stream()
            .map(DecisionYaml::formatDecision)
            .collect(Collectors.joining("", "decisions:\n", ""));
  }

  private static String formatDecision(OutcomeDecision decision) {
    OutcomeKey key = decision.outcomeKey();
    return """
          - decision: %s  # %s
            reason: %s
            shape: %s
            key_pattern: %s
            field: %s
            endpoints: %s
        """
            .formatted(
                Json.formatEnum(decision.decision()),
                key.getId(),
                quoteValue(decision.reason()),
                quoteValue(key.shape()),
                quoteValue(key.keyPattern()),
                quoteValue(key.field()),
                quoteValue(key.endpoints()))
        + (key.targets().isEmpty() ? "" : "    targets: " + quoteValue(key.targets()) + "\n");
  }

  private static String quoteValue(Object value) {
    return YAML_SPECIAL
        .matcher(new String(Json.encodeValue(value), UTF_8))
        .replaceAll(
            match -> Matcher.quoteReplacement("\\u%04x".formatted((int) match.group().charAt(0))));
  }

  /** Returns the decisions by outcome id. */
  static Map<String, OutcomeDecision> parseDecisions(YamlValue list) {
    Map<String, OutcomeDecision> decisions = new LinkedHashMap<>();
    for (YamlValue entry : list.asList()) {
      OutcomeDecision decision = parseDecision(entry);
      OutcomeDecision earlier = decisions.putIfAbsent(decision.outcomeKey().getId(), decision);
      if (earlier != null && earlier.decision() != decision.decision()) {
        throw entry.createError(
            "an earlier entry decides the same outcome as " + Json.formatEnum(earlier.decision()));
      }
    }
    return Collections.unmodifiableMap(decisions);
  }

  private static OutcomeDecision parseDecision(YamlValue entry) {
    YamlFields fields =
        new YamlFields(
            entry, "decision", "reason", "shape", "key_pattern", "field", "endpoints", "targets");
    YamlValue answer = fields.requireField("decision");
    Decision decision =
        EnumNames.findConstant(Decision.class, answer.asText())
            .filter(found -> found != Decision.UNDECIDED)
            .orElseThrow(() -> answer.createTypeError("bug or acceptable"));
    OutcomeKey key =
        new OutcomeKey(
            fields.requireField("shape").asText(),
            fields.requireField("key_pattern").asRawText(),
            fields.findField("field").map(YamlValue::asRawText).orElse(""),
            fields.requireField("endpoints").asList().stream().map(YamlValue::asRawText).toList(),
            fields.findField("targets").stream()
                .flatMap(targets -> targets.asList().stream())
                .map(YamlValue::asRawText)
                .toList());
    String reason = fields.findField("reason").map(YamlValue::asRawText).orElse("");
    try {
      return new OutcomeDecision(key, decision, reason, null);
    } catch (IllegalArgumentException e) {
      throw entry.createError(String.valueOf(e.getMessage()));
    }
  }
}
