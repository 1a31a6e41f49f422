package io.raceproof.protocol.witness;

import io.raceproof.protocol.event.KeyPattern;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.Trace;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/** One answer of a {@link ReaderSource}. */
public record ReaderExamples(List<Resource> keys, List<Trace> traces) {
  /**
   * Returns a source that repeats {@code answers}. Other keys get the answers for keys of their
   * patterns.
   */
  public static ReaderSource toSource(List<ReaderExamples> answers) {
    return keys ->
        answers.stream()
            .filter(answer -> Set.copyOf(answer.keys).equals(Set.copyOf(keys)))
            .findFirst()
            .map(ReaderExamples::traces)
            .orElseGet(
                () ->
                    answers.stream()
                        .filter(
                            answer ->
                                !Collections.disjoint(
                                    listPatterns(answer.keys), listPatterns(keys)))
                        .flatMap(answer -> answer.traces.stream())
                        .distinct()
                        .toList());
  }

  private static List<String> listPatterns(List<Resource> keys) {
    return keys.stream().map(resource -> KeyPattern.inferPattern(resource.key())).toList();
  }
}
