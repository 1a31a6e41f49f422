package io.raceproof.replay.oracle;

import io.raceproof.protocol.event.KeyPattern;
import io.raceproof.protocol.http.RecordedRequest;

/** The configuration lines that decide an undecided judgment. */
public final class Remedies {
  private Remedies() {}

  static String declareResource(String key) {
    return "resources: [{keys: \"" + toGlob(key) + "\", kind: business}] (or kind: bookkeeping)";
  }

  static String declareInvariant(String key) {
    return "invariants: [{name: NAME, keys: \"" + toGlob(key) + "\", expression: CONDITION}]";
  }

  static String declareEffect(OutsideCall call) {
    return declareDependency(call.request(), "effect, repeatable: true", "query");
  }

  public static String declareQuery(RecordedRequest request) {
    return declareDependency(request, "query", "effect");
  }

  private static String declareDependency(RecordedRequest request, String kind, String otherKind) {
    return "dependencies: [{match: \"%s *%s\", kind: %s}] (or kind: %s)"
        .formatted(request.method(), toGlob(request.getPath()), kind, otherKind);
  }

  private static String toGlob(String key) {
    return KeyPattern.inferPattern(key).replace("{}", "*");
  }
}
