package io.raceproof.oracle.comparison.cause;

import io.raceproof.oracle.comparison.Acceptance;
import io.raceproof.oracle.comparison.Comparison;
import io.raceproof.oracle.comparison.Phrases;
import io.raceproof.oracle.outcome.Cell;
import io.raceproof.oracle.outcome.Observation;
import io.raceproof.oracle.outcome.Tokens;
import io.raceproof.protocol.event.KeyPattern;
import io.raceproof.protocol.finding.Harm;
import io.raceproof.protocol.finding.OutcomeKey;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What the owner decides about a violation. */
public record Question(Comparison comparison, Violation violation) {
  /**
   * Returns the key without its endpoints, which the oracle does not know. It covers every
   * difference that was not removed as harmless.
   *
   * <p>A word that the request supplies becomes a wildcard, although it may name other data: {@code
   * views} or {@code credits}. The shape of such a key includes {@code proven}, so that an accepted
   * anomaly hides no report. If it has another id, a target keeps the word.
   */
  public OutcomeKey createOutcomeKey(String firstResource, boolean proven) {
    List<Cell> cells =
        Stream.concat(
                violation.cells().stream(),
                comparison
                    .streamFullRuns()
                    .flatMap(serial -> comparison.listDifferences(serial).stream()))
            .toList();
    String keyPattern = inferKeyGlob(firstResource);
    Stream<String> shapes =
        Stream.of(
            violation.kind().name(),
            new DoubleWins(comparison).isAnswered() ? "all_accepted" : "",
            comparison
                    .streamActors()
                    .anyMatch(actor -> comparison.getAcceptance(actor) == Acceptance.REFUSED)
                ? "refused"
                : "",
            proven && hasWordWildcard(firstResource, cells) ? "proven" : "");
    return new OutcomeKey(
        shapes
            .filter(part -> !part.isEmpty())
            .collect(Collectors.joining("_"))
            .toLowerCase(Locale.ROOT),
        keyPattern,
        cells.stream()
            .map(cell -> nameLocation(cell, keyPattern))
            .filter(name -> !name.isEmpty())
            .distinct()
            .sorted()
            .collect(Collectors.joining(", ")),
        List.of(),
        Stream.concat(
                cells.stream().filter(cell -> !cell.isState()).map(Question::nameTarget),
                OutcomeKey.findKeyTarget(firstResource.replace(Tokens.NOISE, "0"), keyPattern)
                    .stream())
            .toList());
  }

  private static String nameTarget(Cell call) {
    return OutcomeKey.formatHostTarget(call.getKey().key().replaceFirst("^\\S* ([^/]*).*", "$1"));
  }

  public String createText() {
    DoubleWins wins = new DoubleWins(comparison);
    boolean refuses = wins.isAnswered();
    if (violation.kind() == Violation.Kind.SPURIOUS_REJECTION) {
      return violation.summary() + ". Is that a bug?";
    }
    Cell cell = Phrases.selectCell(comparison, violation.cells());
    List<Observation> orders =
        comparison.listReferences().stream().filter(comparison.listFullRuns()::contains).toList();
    // A serial order that agrees in one cell differs in another.
    Optional<Cell> second =
        orders.stream()
            .filter(serial -> serial.agreesOn(cell, comparison.getSuspect()))
            .map(comparison::listDifferences)
            .filter(cells -> !cells.isEmpty())
            .findFirst()
            .map(cells -> Phrases.selectCell(comparison, cells));
    List<Observation> differing =
        orders.stream().filter(serial -> !serial.agreesOn(cell, comparison.getSuspect())).toList();
    if (second.isEmpty() && differing.size() < orders.size()) {
      return (refuses
              ? describeStart(wins)
                  + "all requests are accepted. One after the other, the last is refused, and the stores end alike"
              : violation.summary())
          + ". Is that a bug?";
    }
    String expected =
        second.isPresent()
            ? "that combination never occurs"
            : "it"
                + Phrases.describeVerb(comparison, cell)
                + orders.stream()
                    .map(serial -> Phrases.describeValue(comparison, cell, serial))
                    .distinct()
                    .collect(Collectors.joining(" or "));
    return describeStart(wins)
        + (refuses ? "all requests are accepted and " : "")
        + Phrases.describeActualValue(comparison, cell)
        + second
            .map(other -> ", while " + Phrases.describeActualValue(comparison, other))
            .orElse("")
        + (violation.kind().getHarm() == Harm.ORDER_VIOLATION
            ? ". In the order of their issue, "
            : ". One after the other, ")
        + (refuses ? "the last is refused and " : "")
        + expected
        + ". Is that a bug?";
  }

  private String describeStart(DoubleWins wins) {
    return wins.listCheckedCells().stream()
        .filter(
            checked ->
                wins.isAnswered()
                    && checked.element() == null
                    && comparison.getSeed().getValue(checked) != null)
        .findFirst()
        .map(
            checked ->
                "With "
                    + Phrases.describeCell(checked)
                    + " at "
                    + Phrases.describeValue(comparison, checked, comparison.getSeed())
                    + ", ")
        .orElse(
            violation.kind().getHarm() == Harm.ORDER_VIOLATION
                ? "When the operations take effect in reverse, "
                : "When the requests overlap, ");
  }

  private boolean hasWordWildcard(String firstResource, List<Cell> cells) {
    return Stream.concat(
            Stream.of(firstResource),
            cells.stream()
                .filter(Cell::isState)
                .flatMap(
                    cell -> Stream.of(cell.getKey().key(), cell.resource().field(), cell.path())))
        .anyMatch(
            name -> !inferGlob(name).equals(KeyPattern.inferGlob(name.replace(Tokens.NOISE, "0"))));
  }

  private String nameLocation(Cell cell, String keyPattern) {
    String key =
        inferKeyGlob(
            cell.isState() ? cell.getKey().key() : cell.getKey().key().replaceFirst(" [^/]*", " "));
    return Stream.of(
            key.equals(keyPattern) ? "" : key,
            inferGlob(cell.resource().field()),
            inferGlob(cell.path()))
        .filter(part -> !part.isEmpty())
        .collect(Collectors.joining(" "));
  }

  /** A request may hold every word of a key, and a glob without any would match all keys. */
  private String inferKeyGlob(String key) {
    String glob = inferGlob(key);
    return glob.chars().anyMatch(Character::isLetter)
        ? glob
        : KeyPattern.inferGlob(key.replace(Tokens.NOISE, "0"));
  }

  private String inferGlob(String text) {
    return comparison.getInputs().inferPattern(text).replace(KeyPattern.PLACEHOLDER, "*");
  }
}
