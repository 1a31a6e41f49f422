package io.raceproof.protocol.cluster;

import io.raceproof.protocol.event.DestinationIds;
import io.raceproof.protocol.event.LinkIds;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * A service of which some events between a race and the end of its {@code max_staleness} will never
 * arrive.
 *
 * @param lastEventMicros the last instant of that range whose events may be lost
 * @param lastCallMicros the same for its calls to third parties, or {@link Long#MIN_VALUE}
 * @param patternIds its {@link ServicePatterns}
 * @param settings the arguments and environment values of its catalog entry
 */
public record ServiceLoss(
    String service,
    long lastEventMicros,
    long lastCallMicros,
    Set<Long> patternIds,
    List<String> settings) {
  private static final Pattern LOOPBACK_HOST = Pattern.compile("localhost|127(\\.\\d+){3}|\\[::1]");

  /**
   * Whether the service has called {@code target}, is configured with it, or shares one of {@code
   * dataIds}, which are patterns and destinations. One whose patterns are unknown may call any.
   */
  public boolean mayCallTarget(String target, Set<Long> dataIds) {
    long calleeId = DestinationIds.fromCallee(LinkIds.hashTarget(target));
    return patternIds.contains(calleeId)
        || !DestinationIds.isBelowLimit(patternIds, calleeId)
        || ServicePatterns.mayAccessAny(patternIds)
        || !Collections.disjoint(dataIds, patternIds)
        || settings.stream().anyMatch(compileAddress(target).asPredicate());
  }

  /** Settings may give host and port separately. Only its port identifies a local server. */
  private static Pattern compileAddress(String target) {
    int portIndex = target.lastIndexOf(':');
    String host = portIndex < 0 ? target : target.substring(0, portIndex);
    String name = LOOPBACK_HOST.matcher(host).matches() ? target.substring(portIndex + 1) : host;
    return Pattern.compile("(?<![\\w.-])" + Pattern.quote(name) + "(?![\\w.-])");
  }
}
