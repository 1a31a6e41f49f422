package io.raceproof.controller.state;

import io.raceproof.protocol.finding.Assessment;
import io.raceproof.protocol.finding.Diagnosis;
import io.raceproof.protocol.finding.OutcomeKey;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Infers the targets of an outcome key of format 4 from the text that its owner is shown. */
final class ShownTargets {
  /** Matches the method and address in {@code POST pay:443/charges}. */
  private static final Pattern CALL = Pattern.compile("\\b([A-Z]+) ([^\\s/]+:\\d+)/");

  private ShownTargets() {}

  /** Returns the key unchanged if it has targets, or if the text names no call that differs. */
  static OutcomeKey completeKey(Assessment assessment, Diagnosis diagnosis) {
    OutcomeKey key = assessment.outcomeKey();
    if (!key.targets().isEmpty() || !key.field().contains(" /")) {
      return key;
    }
    List<String> hosts =
        CALL.matcher(diagnosis.summary() + "\n" + assessment.question())
            .results()
            .filter(call -> key.field().contains(call.group(1) + " /"))
            .map(call -> OutcomeKey.formatHostTarget(call.group(2)))
            .toList();
    if (hosts.isEmpty()) {
      return key;
    }
    Stream<String> keyTarget =
        diagnosis.resources().stream()
            .limit(1)
            .flatMap(resource -> OutcomeKey.findKeyTarget(resource, key.keyPattern()).stream());
    return key.withTargets(Stream.concat(hosts.stream(), keyTarget).toList());
  }
}
