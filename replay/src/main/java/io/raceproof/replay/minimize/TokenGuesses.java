package io.raceproof.replay.minimize;

import io.raceproof.payload.format.Ascii;
import io.raceproof.payload.token.Tokenizer;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.Operation;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.gate.Comparison;
import io.raceproof.stores.api.StoreDrivers;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Finds the words that a minimized recording's tokens may have replaced. A token has the length and
 * character classes of its word, and that word occurs nowhere else in the recording. So a guess is
 * such a word that a build compares with the token, in its code or in a store. Thread-safe.
 */
public final class TokenGuesses {
  private static final Pattern QUOTED_TEXT = Pattern.compile("'[^']*'|\"[^\"]*\"");

  private final Vocabulary vocabulary;
  private final Set<String> tokens;
  private final Map<String, Set<String>> storedTokensByPattern = new HashMap<>();
  private final Set<Operation> scannedCommands = new HashSet<>();

  /** Each element maps case-folded tokens to the words that replace them together. */
  private final Set<Map<String, String>> guesses = new LinkedHashSet<>();

  /** {@code keptKeys} are the resources of the proof for which {@code input} was minimized. */
  public TokenGuesses(ProofInput input, List<String> keptKeys) {
    vocabulary = new Vocabulary(input, keptKeys);
    List<String> originals = input.candidate().keptOriginals();
    tokens = originals == null ? Set.of() : vocabulary.collectTokens(originals);
    for (Trace trace : input.candidate().traces()) {
      for (Event event : trace.events()) {
        if (event.kind() == EventKind.COMMAND) {
          Set<String> stored = new HashSet<>();
          WordRewriter collector = createCollector(stored);
          var unused = OperationRewriting.rewriteOperation(event, collector, collector);
          stored.retainAll(tokens);
          listPatterns(event)
              .forEach(
                  pattern ->
                      storedTokensByPattern
                          .computeIfAbsent(pattern, key -> new HashSet<>())
                          .addAll(stored));
        }
      }
    }
  }

  public synchronized void addComparison(Comparison comparison) {
    boolean searches = comparison.operator() == Comparison.Operator.SEARCH;
    if (tokens.isEmpty() || !(searches || comparison.operator() == Comparison.Operator.EQUAL)) {
      return;
    }
    List<String> left = listWords(comparison.left());
    List<String> right = listWords(comparison.right());
    matchOperands(left, right);
    matchOperands(right, left);
    if (searches) {
      matchParts(left, right);
      matchParts(right, left);
    }
  }

  /**
   * A store may compare any literal or argument of a command with any token of the keys that it
   * accesses.
   */
  public synchronized void addEvent(Event event) {
    if (event.kind() != EventKind.COMMAND
        || tokens.isEmpty()
        || !scannedCommands.add(event.operation())) {
      return;
    }
    Set<String> sentWords = new TreeSet<>();
    var unused =
        OperationRewriting.rewriteOperation(
            event, createCollector(sentWords), createCollector(new HashSet<>()));
    Set<String> operands = new TreeSet<>(sentWords);
    operands.retainAll(tokens);
    listPatterns(event)
        .forEach(pattern -> operands.addAll(storedTokensByPattern.getOrDefault(pattern, Set.of())));
    // A word with digits is more likely a generated id than a constant.
    sentWords.removeIf(word -> word.chars().anyMatch(Ascii::isDigit));
    for (String token : operands) {
      sentWords.stream()
          .filter(word -> mayBeOriginal(token, word))
          .forEach(word -> guesses.add(Map.of(token, word)));
    }
  }

  /** Returns the guesses since the previous call. */
  synchronized List<Map<String, String>> takeGuesses() {
    List<Map<String, String>> taken = List.copyOf(guesses);
    guesses.clear();
    scannedCommands.clear();
    return taken;
  }

  private void matchOperands(List<String> recordedWords, List<String> constants) {
    Map<String, String> guess = new HashMap<>();
    for (String token : recordedWords) {
      if (tokens.contains(token)) {
        constants.stream()
            .filter(word -> mayBeOriginal(token, word) && !guess.containsValue(word))
            .findFirst()
            .ifPresent(word -> guess.putIfAbsent(token, word));
      }
    }
    if (!guess.isEmpty()) {
      guesses.add(guess);
    }
  }

  /**
   * Guesses that a token's word begins or ends with one of {@code parts}. A single letter is more
   * likely a regular expression's escape, as in {@code \\w}.
   */
  private void matchParts(List<String> recordedWords, List<String> parts) {
    for (String token : recordedWords) {
      for (String part : parts) {
        int restLength = token.length() - part.length();
        if (tokens.contains(token)
            && !tokens.contains(part)
            && part.length() > 1
            && restLength >= 0) {
          Stream.of(part + token.substring(part.length()), token.substring(0, restLength) + part)
              .filter(word -> mayBeOriginal(token, word))
              .forEach(word -> guesses.add(Map.of(token, word)));
        }
      }
    }
  }

  private boolean mayBeOriginal(String token, String word) {
    return word.length() == token.length()
        && !vocabulary.containsWord(word)
        && Tokenizer.matchesFormat(token, word, 0);
  }

  private static List<String> listPatterns(Event command) {
    return command.accesses().stream()
        .map(access -> StoreDrivers.getPattern(access.resource().withoutField()))
        .distinct()
        .toList();
  }

  private static List<String> listWords(String text) {
    return WordRewriter.WORD
        .matcher(text)
        .results()
        .map(word -> Ascii.foldCase(word.group()))
        .toList();
  }

  /**
   * Adds to {@code words} the case-folded words of values, and of the literals in statements and
   * scripts.
   */
  private static WordRewriter createCollector(Set<String> words) {
    return new WordRewriter(
        new WordRewriter.Words() {
          @Override
          public String rewriteWord(String name, String word, Rank rank) {
            words.add(Ascii.foldCase(word));
            return word;
          }

          @Override
          public void visitSyntax(String text) {
            QUOTED_TEXT
                .matcher(text)
                .results()
                .forEach(literal -> words.addAll(listWords(literal.group())));
          }
        });
  }
}
