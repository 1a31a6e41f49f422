package io.raceproof.protocol.cluster;

import io.raceproof.protocol.event.DestinationIds;
import io.raceproof.protocol.event.LinkIds;
import java.util.Collections;
import java.util.List;
import java.util.Set;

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

  /**
   * Whether the service has called {@code target}, is configured with it, or shares one of {@code
   * dataIds}, which are patterns and destinations. One whose patterns are unknown may call any.
   */
  public boolean mayCallTarget(String target, Set<Long> dataIds) {
    long calleeId = DestinationIds.fromCallee(LinkIds.hashTarget(target));
    // A URL omits a default port.
    String address = target.replaceFirst(":(80|443)$", "");
    return patternIds.contains(calleeId)
        || !DestinationIds.isBelowLimit(patternIds, calleeId)
        || ServicePatterns.mayAccessAny(patternIds)
        || !Collections.disjoint(dataIds, patternIds)
        || settings.stream().anyMatch(setting -> setting.contains(address));
  }
}
