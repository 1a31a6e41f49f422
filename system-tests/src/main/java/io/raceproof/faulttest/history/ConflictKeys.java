package io.raceproof.faulttest.history;

import com.example.accounts.AccountService;
import io.raceproof.protocol.event.Access;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.finding.Finding;
import io.raceproof.protocol.finding.FindingState;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Names the key of each conflict so that it gets a finding of its own, and finds that name again.
 */
public final class ConflictKeys {
  /** The path of the reads before and after a conflict, which establish its harm. */
  public static final String AUDIT_PATH = "/audit/";

  /** The path of a conflict's third request. */
  public static final String READ_PATH = "/read/";

  private static final Pattern KEY = Pattern.compile("probe:\\d+|account:[a-z]+");

  private ConflictKeys() {}

  public static String formatProbeKey(long index) {
    return "probe:" + index;
  }

  /**
   * The name has only non-hexadecimal letters, so each key is its own key pattern and root cause.
   */
  public static String formatAccountKey(int index) {
    return AccountService.formatKey(
        Integer.toString(index)
            .chars()
            .mapToObj(digit -> Character.toString(digit - '0' + 'g'))
            .collect(Collectors.joining()));
  }

  /** Streams the accesses of {@code event} that are part of a conflict. */
  public static Stream<Access> streamAccesses(Event event) {
    return event.accesses().stream()
        .filter(
            access ->
                KEY.matcher(access.resource().key()).matches()
                    && !event.site().endpoint().contains(AUDIT_PATH));
  }

  /**
   * Returns empty for a finding about a mere reader, which has other windows than the two writers.
   */
  public static Optional<String> findKey(Finding finding) {
    if (finding.state() != FindingState.CONFIRMED
        && (finding.summary().contains(READ_PATH) || finding.summary().contains(AUDIT_PATH))) {
      return Optional.empty();
    }
    return KEY.matcher(finding.resources() + finding.summary())
        .results()
        .map(MatchResult::group)
        .findFirst();
  }
}
