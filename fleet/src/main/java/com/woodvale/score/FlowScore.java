package com.woodvale.score;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.woodvale.scenario.Harm;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One flow's audit and the findings on its keys. {@code otherFindings} are those that are not
 * confirmed.
 */
public record FlowScore(
    AuditedFlow audit,
    List<Finding> trueReports,
    List<Finding> falseReports,
    List<Finding> otherFindings) {
  boolean hasTrueReport() {
    return !trueReports.isEmpty();
  }

  /**
   * Returns the time from the first harm to the first report: 0 if it was predicted, null without
   * both.
   */
  @JsonProperty
  public @Nullable Double reportSeconds() {
    Harm firstHarm = audit.firstHarm();
    if (firstHarm == null || trueReports.isEmpty()) {
      return null;
    }
    return Math.max(
            0,
            trueReports.stream().mapToLong(Finding::parseConfirmedMillis).min().orElseThrow()
                - firstHarm.epochMillis())
        / 1000.0;
  }

  Stream<Finding> streamFindings() {
    return Stream.of(trueReports, falseReports, otherFindings).flatMap(List::stream);
  }

  List<String> listErrors() {
    List<String> errors = new ArrayList<>(audit.listErrors());
    for (Finding report : falseReports) {
      errors.add(audit.formatName() + ": false report " + report.id() + ": " + report.summary());
    }
    if (audit.bug() && !hasTrueReport()) {
      String related =
          otherFindings.stream()
              .map(
                  finding ->
                      "\n    "
                          + finding.id()
                          + " "
                          + finding.state()
                          + " "
                          + finding.resources().get(0)
                          + ": "
                          + finding.reason())
              .collect(Collectors.joining());
      errors.add(
          audit.formatName()
              + ": missed, with "
              + otherFindings.size()
              + " related findings"
              + related);
    }
    return errors;
  }
}
