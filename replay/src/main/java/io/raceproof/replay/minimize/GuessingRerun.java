package io.raceproof.replay.minimize;

import io.raceproof.payload.format.Ascii;
import io.raceproof.protocol.finding.Verdict;
import io.raceproof.protocol.witness.Candidate;
import io.raceproof.replay.proof.Assumptions;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;

/**
 * Repeats a rerun with each of the {@link TokenGuesses}. Minimization keeps only the words that the
 * reported build tests, and a new build may test others. That build is cleared if no guess does
 * harm or leaves a doubt, and the requests do their work with the tokens or with one guess.
 *
 * @param guesses observes the runs of {@code rerun}
 */
public record GuessingRerun(TokenGuesses guesses, Function<Candidate, Verdict> rerun) {
  private static final int MAX_SEARCH_COUNT = 16;
  private static final String REMEDY =
      "check the fix for requests with such values, and delete the report";

  public Verdict decideVerdict(Candidate minimized) {
    Verdict result = null;
    Deque<Map<String, String>> pending = new ArrayDeque<>(List.of(Map.of()));
    Set<Map<String, String>> queued = new HashSet<>();
    Set<Map<String, String>> knownGuesses = new HashSet<>();
    for (int searchCount = 0; !pending.isEmpty(); searchCount++) {
      if (searchCount > MAX_SEARCH_COUNT) {
        return new Verdict.Inconclusive(
            "The new build compares values that minimization replaced with more than %d words"
                .formatted(MAX_SEARCH_COUNT),
            REMEDY);
      }
      Map<String, String> originals = pending.remove();
      Verdict verdict = rerun.apply(restoreWords(minimized, originals));
      if (!verdict.showsNoHarm()) {
        return originals.isEmpty()
            ? verdict
            : Assumptions.createDoubt(
                "If the words that minimization replaced include "
                    + String.join(", ", new TreeSet<>(originals.values()))
                    + ": ",
                verdict,
                REMEDY);
      }
      if (result == null
          || (!result.dismissesWitness() && verdict.dismissesWitness())
          || verdict instanceof Verdict.Benign) {
        result = verdict;
      }
      for (Map<String, String> guess : guesses.takeGuesses()) {
        Map<String, String> combined = new HashMap<>(guess);
        combined.putAll(originals);
        // The work may need several guesses at once.
        if ((knownGuesses.add(guess) || !result.dismissesWitness())
            && Set.copyOf(combined.values()).size() == combined.size()
            && queued.add(combined)) {
          pending.add(combined);
        }
      }
    }
    return Objects.requireNonNull(result);
  }

  private static Candidate restoreWords(Candidate minimized, Map<String, String> originals) {
    return originals.isEmpty()
        ? minimized
        : new Substitution(
                word -> {
                  String original = originals.get(Ascii.foldCase(word));
                  return original == null ? word : copyCase(word, original);
                })
            .applyTo(new ProofInput(minimized, List.of()))
            .candidate();
  }

  /** A token has the capitals of the occurrence that it replaced. */
  private static String copyCase(String token, String foldedWord) {
    char[] letters = foldedWord.toCharArray();
    for (int index = 0; index < letters.length; index++) {
      if (token.charAt(index) >= 'A' && token.charAt(index) <= 'Z') {
        letters[index] = Character.toUpperCase(letters[index]);
      }
    }
    return new String(letters);
  }
}
