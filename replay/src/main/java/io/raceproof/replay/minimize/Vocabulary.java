package io.raceproof.replay.minimize;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.raceproof.payload.format.Ascii;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.KeyPattern;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.http.RecordedRequest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * The words of a recording. A word is data unless it also occurs in a name, a statement, a route, a
 * key pattern, a number, a time, or a key by which users identify the finding.
 */
final class Vocabulary {
  /** Short words and numbers, and epoch times in seconds to nanoseconds. */
  private static final Pattern IMPERSONAL_WORD =
      Pattern.compile("(?s).{1,2}|\\d{3,4}|1[4-9]\\d{8}(?:\\d{3}){0,3}|true|false|null");

  private final Map<String, Occurrence> firstOccurrences = new LinkedHashMap<>();
  private final Set<String> syntaxWords = new HashSet<>();

  private record Occurrence(String name, String word, long micros, Rank rank) {}

  /** The words that first occurred under one name, which are tried together first. */
  record Group(Rank rank, Set<String> words) {}

  Vocabulary(ProofInput input, List<String> keptKeys) {
    WordRewriter syntax = createCollector(0, false);
    keptKeys.forEach(syntax::visitSyntax);
    for (Trace trace : input.listTraces()) {
      for (Event event : trace.events()) {
        boolean entry = event.kind() == EventKind.ENTRY;
        var unused =
            OperationRewriting.rewriteOperation(
                event,
                createCollector(event.position().startMicros(), !entry),
                createCollector(event.position().endMicros(), entry));
        syntax.visitSyntax(event.site().endpoint());
        if (event.kind() == EventKind.CALL) {
          syntax.visitSyntax(
              KeyPattern.inferPattern(
                  RecordedRequest.decode(event.operation().request()).getPath()));
        }
        for (Access access : event.accesses()) {
          Resource resource = access.resource();
          syntax.visitSyntax(access.before().number() + " " + access.after().number());
          boolean contested = resource.hashKey() == input.candidate().witness().keyHash();
          syntax.visitSyntax(contested ? resource.key() : KeyPattern.inferPattern(resource.key()));
        }
      }
    }
  }

  void markGenerated(Set<String> foldedWords) {
    for (String word : foldedWords) {
      firstOccurrences.computeIfPresent(
          word,
          (folded, first) -> new Occurrence(first.name, first.word, first.micros, Rank.GENERATED));
    }
  }

  boolean containsWord(String foldedWord) {
    return syntaxWords.contains(foldedWord) || firstOccurrences.containsKey(foldedWord);
  }

  /** Returns the case-folded data words, least likely needed first. */
  List<Group> listGroups() {
    Map<String, Group> groups = new TreeMap<>();
    firstOccurrences.forEach(
        (word, first) -> {
          if (!syntaxWords.contains(word)) {
            Rank rank = first.rank;
            groups
                .computeIfAbsent(rank + " " + first.name, key -> new Group(rank, new HashSet<>()))
                .words
                .add(word);
          }
        });
    List<Group> sorted = new ArrayList<>(groups.values());
    sorted.sort(Comparator.comparing(Group::rank));
    return sorted;
  }

  /** Returns {@code name: word} for each word of a value that is not in {@code replacedWords}. */
  List<String> listOriginals(Set<String> replacedWords) {
    return firstOccurrences.entrySet().stream()
        .filter(entry -> !replacedWords.contains(entry.getKey()))
        .map(Map.Entry::getValue)
        .map(
            first ->
                describeName(first.name, replacedWords)
                    + ": "
                    + new String(first.word.getBytes(ISO_8859_1), UTF_8))
        .sorted()
        .toList();
  }

  /**
   * Returns the case-folded data words that {@code originals}, from {@link #listOriginals}, omits.
   */
  Set<String> collectTokens(List<String> originals) {
    Set<String> tokens = new HashSet<>(firstOccurrences.keySet());
    tokens.removeAll(syntaxWords);
    for (String original : originals) {
      String word = original.substring(original.lastIndexOf(' ') + 1);
      tokens.remove(Ascii.foldCase(new String(word.getBytes(UTF_8), ISO_8859_1)));
    }
    return tokens;
  }

  /** A hash field's name may itself be data. */
  private static String describeName(String name, Set<String> replacedWords) {
    boolean data =
        WordRewriter.WORD
            .matcher(name)
            .results()
            .anyMatch(word -> replacedWords.contains(Ascii.foldCase(word.group())));
    return data || !name.matches("[ -~]*") ? "entry" : name;
  }

  private WordRewriter createCollector(long micros, boolean output) {
    return new WordRewriter(
        new WordRewriter.Words() {
          @Override
          public String rewriteWord(String name, String word, Rank rank) {
            if (!IMPERSONAL_WORD.matcher(word).matches()) {
              firstOccurrences.merge(
                  Ascii.foldCase(word),
                  new Occurrence(name, word, micros, output ? Rank.OUTPUT : rank),
                  (known, added) -> added.micros < known.micros ? added : known);
            }
            return word;
          }

          @Override
          public void visitSyntax(String text) {
            WordRewriter.WORD
                .matcher(text)
                .results()
                .forEach(word -> syntaxWords.add(Ascii.foldCase(word.group())));
          }
        });
  }
}
