package io.raceproof.faulttest.history;

import com.example.accounts.AccountService;
import com.example.checkout.CheckoutService;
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

  private static final Pattern KEY = Pattern.compile("probe:\\d+|(account|views):[a-z]+");
  private static final Pattern NAME_IN_ENDPOINT = Pattern.compile("/([g-p]+)/");

  private ConflictKeys() {}

  public static String formatProbeKey(long index) {
    return "probe:" + index;
  }

  /**
   * The name has only non-hexadecimal letters, so each key is its own key pattern and root cause.
   */
  public static String formatAccountKey(int index) {
    return AccountService.formatKey(formatName(index));
  }

  /** Names a view counter. No proof covers its lost update, which is therefore an anomaly. */
  public static String formatViewKey(int index) {
    return AccountService.formatKey(AccountService.VIEW_NAME_PREFIX + formatName(index));
  }

  public static boolean isViewKey(String key) {
    return key.startsWith("views:");
  }

  public static boolean isOnViewKeys(Finding finding) {
    return !finding.resources().isEmpty()
        && finding.resources().stream().allMatch(ConflictKeys::isViewKey);
  }

  /**
   * Streams a conflict's key for each access of {@code event} that its verdict needs. In a checkout
   * that includes each service's request counter, which stands for its part of the trace.
   */
  static Stream<String> streamKeys(Event event) {
    boolean countsCheckout =
        event.accesses().stream()
            .anyMatch(access -> access.resource().key().startsWith(CheckoutService.COUNTER_PREFIX));
    return countsCheckout
        ? NAME_IN_ENDPOINT
            .matcher(event.site().endpoint())
            .results()
            .limit(1)
            .map(match -> AccountService.formatKey(match.group(1)))
        : streamAccesses(event).map(access -> access.resource().key());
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

  private static String formatName(int index) {
    return Integer.toString(index)
        .chars()
        .mapToObj(digit -> Character.toString(digit - '0' + 'g'))
        .collect(Collectors.joining());
  }
}
