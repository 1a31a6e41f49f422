package io.raceproof.replay.oracle;

import io.raceproof.protocol.event.KeyPattern;

/** The configuration lines that decide an undecided judgment. */
final class Remedies {
  private Remedies() {}

  static String declareResource(String key) {
    return "resources: [{keys: \"" + toGlob(key) + "\", kind: business}] (or kind: bookkeeping)";
  }

  static String declareInvariant(String key) {
    return "invariants: [{name: NAME, keys: \"" + toGlob(key) + "\", expression: CONDITION}]";
  }

  static String declareEffect(OutsideCall call) {
    return "dependencies: [{match: \""
        + call.request().method()
        + " *"
        + toGlob(call.request().getPath())
        + "\", kind: effect, repeatable: true}] (or kind: query)";
  }

  private static String toGlob(String key) {
    return KeyPattern.inferPattern(key).replace("{}", "*");
  }
}
