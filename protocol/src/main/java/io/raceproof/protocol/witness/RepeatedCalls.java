package io.raceproof.protocol.witness;

import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.KeyPattern;
import io.raceproof.protocol.event.LinkIds;
import io.raceproof.protocol.http.RecordedRequest;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Tells without a replay whether a race may have duplicated an effect at a third party. */
public final class RepeatedCalls {
  private static final Pattern WORD_WITH_DIGIT = Pattern.compile("\\b[A-Za-z_-]*+\\d[\\w-]*+");

  private RepeatedCalls() {}

  /**
   * Whether two calls other than GET, which no agent answered, have one route, and are equal or
   * share a word that may be an id. Two customers' checkouts do not, and are far more frequent.
   */
  public static boolean containsRepeat(Candidate candidate) {
    Set<List<String>> features = new HashSet<>();
    return candidate.traces().stream()
        .flatMap(trace -> trace.events().stream())
        .filter(event -> event.kind() == EventKind.CALL)
        .flatMap(RepeatedCalls::streamFeatures)
        .anyMatch(feature -> !features.add(feature));
  }

  private static Stream<List<String>> streamFeatures(Event call) {
    RecordedRequest request = LinkIds.findUnansweredRequest(call).orElse(null);
    if (request == null || request.method().equals("GET")) {
      return Stream.empty();
    }
    String path = KeyPattern.inferPattern(request.getPath());
    String route = request.method() + " " + call.operation().target() + path;
    String text = request.uri() + " " + request.body().content().toUtf8();
    return Stream.concat(
            Stream.of(text),
            WORD_WITH_DIGIT
                .matcher(text)
                .results()
                .map(MatchResult::group)
                .filter(word -> !path.contains(word)))
        .distinct()
        .map(word -> List.of(route, word));
  }
}
