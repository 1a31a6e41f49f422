package io.raceproof.oracle.comparison;

import io.raceproof.oracle.outcome.Cell;
import io.raceproof.oracle.outcome.Observation;
import io.raceproof.oracle.outcome.OutsideCall;
import io.raceproof.oracle.outcome.Tokens;
import io.raceproof.protocol.event.Site;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Fragments of summaries and reasons. */
public final class Phrases {
  private static final int MAX_VALUE_LENGTH = 80;
  private static final Pattern GENERATED_FIELD =
      Pattern.compile("(?<=[{ ])[\\w.]+=" + Tokens.NOISE + "(?:, |(?=}))");

  private Phrases() {}

  public static String describeSite(Site site) {
    return site.service() + " (" + site.endpoint() + ")";
  }

  /**
   * Describes how the most telling of {@code cells} ends in the suspect run, against the
   * references.
   */
  public static String describeEnding(Comparison comparison, List<Cell> cells) {
    Cell cell = selectCell(comparison, cells);
    String expected = describeExpectedValues(comparison, cell);
    return describeActualValue(comparison, cell)
        + (expected.isEmpty() ? "" : " instead of " + expected);
  }

  /** Selects a cell of an entity in which the suspect run differs from most references. */
  public static Cell selectCell(Comparison comparison, List<Cell> cells) {
    Observation suspect = comparison.getSuspect();
    return Collections.min(
        cells,
        Comparator.comparing(
                (Cell each) -> each.isState() && !comparison.getInputs().belongsToEntity(each))
            .thenComparingLong(
                each ->
                    comparison.listReferences().stream()
                                .filter(reference -> reference.agreesOn(each, suspect))
                                .count()
                            * 2
                        + (suspect.getValue(each) != null
                            ? 0
                            : suspect.countElements(each)
                                    > comparison.findNearestReference().countElements(each)
                                ? 3
                                : 1)));
  }

  public static String describeActualValue(Comparison comparison, Cell cell) {
    return describeCell(cell)
        + describeVerb(comparison, cell)
        + describeValue(comparison, cell, comparison.getSuspect());
  }

  public static String describeVerb(Comparison comparison, Cell cell) {
    return cell.element() == null
        ? " ends as "
        : cell.isState() ? " occurs " : describeAcceptance(comparison);
  }

  private static String describeExpectedValues(Comparison comparison, Cell cell) {
    return comparison.listReferences().stream()
        .filter(reference -> !reference.agreesOn(cell, comparison.getSuspect()))
        .map(reference -> describeValue(comparison, cell, reference))
        .distinct()
        .collect(Collectors.joining(" or "));
  }

  /** Returns the verb for a call's count. Of a call that timed out, only its sending is known. */
  public static String describeAcceptance(Comparison comparison) {
    return comparison.getSuspect().getCalls().stream().anyMatch(OutsideCall::presumedAccepted)
        ? " is sent "
        : " is accepted ";
  }

  /** Describes the first of {@code edges}, which is the blamed one. */
  public static String describeStaleRead(List<Edge> edges) {
    return edges.stream()
        .findFirst()
        .map(
            edge -> {
              Site reader = edge.source().getSite();
              Site writer = edge.target().getSite();
              return describeSite(reader)
                  + (edge.startsWithRead() ? " reads " : " writes ")
                  + edge.source().getKey().key()
                  + " before a write by "
                  + (describeSite(reader).equals(describeSite(writer))
                      ? "another such request"
                      : describeSite(writer));
            })
        .orElse("The requests overlap");
  }

  public static String describeCell(Cell cell) {
    return Stream.of(
            cell.resource().key(),
            cell.resource().field(),
            cell.path(),
            abbreviateText(
                GENERATED_FIELD
                    .matcher(Objects.toString(cell.element(), ""))
                    .replaceAll("")
                    .replace(", }", "}")))
        .filter(part -> !part.isEmpty())
        .collect(Collectors.joining(" "));
  }

  public static String describeCount(long count) {
    return count == 1 ? "once" : count == 2 ? "twice" : count + " times";
  }

  public static String describeValue(Comparison comparison, Cell cell, Observation run) {
    String value = run.getValue(cell);
    if (cell.element() != null) {
      return describeCount(run.findNumber(cell).orElseThrow().longValue());
    }
    Optional<BigDecimal> change =
        Tokens.parseNumber(value)
            .filter(unused -> comparison.getTrial().placeholders().contains(cell.resource()))
            .flatMap(end -> comparison.getSeed().findNumber(cell).map(end::subtract));
    if (change.isPresent()) {
      return "its unknown start value"
          + (change.get().signum() == 0
              ? ""
              : (change.get().signum() < 0 ? " - " : " + ") + change.get().abs().toPlainString());
    }
    return value == null ? "absent" : value.isEmpty() ? "present" : abbreviateText(value);
  }

  private static String abbreviateText(String value) {
    String text = value.replaceAll("\\p{Cntrl}", "?");
    return text.length() <= MAX_VALUE_LENGTH
        ? text
        : text.substring(0, MAX_VALUE_LENGTH / 2)
            + "..."
            + text.substring(text.length() - MAX_VALUE_LENGTH / 2);
  }
}
