package io.raceproof.replay.minimize;

import io.raceproof.protocol.codec.FormatException;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventId;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.witness.Candidate;
import java.util.HashSet;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;

/**
 * Measures how alike the two racing requests are, as a double click's are and two users' are not.
 */
public final class SharedWords {
  private SharedWords() {}

  /**
   * Returns the total length of the words that both requests hold, or empty if one is not recorded.
   */
  public static OptionalInt measureLength(Candidate candidate) {
    Optional<Set<String>> first = collectWords(candidate, candidate.witness().first());
    Optional<Set<String>> second = collectWords(candidate, candidate.witness().second());
    return first.isEmpty() || second.isEmpty()
        ? OptionalInt.empty()
        : OptionalInt.of(
            first.get().stream().filter(second.get()::contains).mapToInt(String::length).sum());
  }

  private static Optional<Set<String>> collectWords(Candidate candidate, EventId access) {
    Event entry = candidate.findTrace(access.traceId()).flatMap(Trace::findRootEntry).orElse(null);
    if (entry == null) {
      return Optional.empty();
    }
    Set<String> words = new HashSet<>();
    try {
      var unused =
          OperationRewriting.rewriteOperation(
              entry, createCollector(words), createCollector(new HashSet<>()));
    } catch (FormatException malformed) {
      return Optional.empty();
    }
    return Optional.of(words);
  }

  /** A number counts as syntax, and may be a user's id. */
  private static WordRewriter createCollector(Set<String> words) {
    return new WordRewriter(
        new WordRewriter.Words() {
          @Override
          public String rewriteWord(String name, String word, Rank rank) {
            words.add(word);
            return word;
          }

          @Override
          public void visitSyntax(String text) {
            words.add(text);
          }
        });
  }
}
