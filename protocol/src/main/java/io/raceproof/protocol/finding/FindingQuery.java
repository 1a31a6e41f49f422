package io.raceproof.protocol.finding;

import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Selects findings. A null or empty filter matches all.
 *
 * @param text matches any part of the id, summary, a resource or an owner, ignoring case
 */
public record FindingQuery(
    @Nullable FindingState state,
    @Nullable Harm harm,
    @Nullable Severity severity,
    String service,
    String text,
    int offset,
    int limit) {
  public FindingQuery {
    if (offset < 0 || limit < 0) {
      throw new IllegalArgumentException(
          "offset and limit must not be negative, found " + offset + " and " + limit);
    }
  }

  public static FindingQuery ofState(@Nullable FindingState state) {
    return new FindingQuery(state, null, null, "", "", 0, Integer.MAX_VALUE);
  }

  public boolean matches(Finding finding) {
    return (state == null || state == finding.state())
        && (harm == null || harm == finding.harm())
        && (severity == null || severity == finding.severity())
        && (service.isEmpty() || finding.services().contains(service))
        && (text.isEmpty()
            || Stream.of(
                    List.of(finding.id(), finding.summary()), finding.resources(), finding.owners())
                .flatMap(List::stream)
                .anyMatch(
                    value ->
                        value.toLowerCase(Locale.ROOT).contains(text.toLowerCase(Locale.ROOT))));
  }
}
