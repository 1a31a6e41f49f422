package io.raceproof.replay.oracle;

import io.raceproof.protocol.event.AccessType;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.Site;
import io.raceproof.protocol.run.Run;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Recognizes counters that allocate ids, whose values may be permuted without changing an outcome.
 */
final class IdSequences {
  private final Set<Resource> sequences = new HashSet<>();

  /**
   * A sequence is only ever incremented by one, and some site puts its result into another record
   * each time.
   */
  IdSequences(List<Run> runs, Inputs inputs) {
    record Use(Resource counter, Site site) {}
    Set<Resource> otherResources = new HashSet<>();
    Map<Use, Boolean> consistentUses = new HashMap<>();
    for (Run run : runs) {
      List<StepAccess> accesses = StepAccess.listAll(run);
      for (StepAccess access : accesses) {
        if (!access.access().isUnitIncrement()) {
          otherResources.add(access.getResource());
          continue;
        }
        accesses.stream()
            .filter(
                write ->
                    write.index() >= access.index()
                        && write.hasSameActor(access)
                        && write.isWrite()
                        && write.getType() != AccessType.INCREMENT)
            .collect(
                Collectors.toMap(
                    write -> new Use(access.getResource(), write.getSite()),
                    write -> usesAsId(write, access, inputs),
                    Boolean::logicalOr))
            .forEach((use, used) -> consistentUses.merge(use, used, Boolean::logicalAnd));
      }
    }
    consistentUses.forEach(
        (use, consistent) -> {
          if (consistent && otherResources.stream().noneMatch(use.counter::overlaps)) {
            sequences.add(use.counter);
          }
        });
  }

  Set<String> findAllocatedIds(Run run) {
    return StepAccess.listAll(run).stream()
        .filter(access -> sequences.contains(access.getResource()))
        .map(IdSequences::formatResult)
        .collect(Collectors.toSet());
  }

  private static boolean usesAsId(StepAccess write, StepAccess increment, Inputs inputs) {

    Pattern id = Pattern.compile("(?<![0-9])0*" + formatResult(increment) + "(?![0-9])");
    if (id.matcher(write.getName()).find()) {
      return true;
    }
    // A per-entity counter that is only copied to another key is a mirrored total.
    boolean mirrored =
        write.getType() != AccessType.APPEND
            && !inputs.findRequestTokens(increment.getName()).isEmpty();
    return !mirrored && id.matcher(Text.decodeRequest(write.getEvent())).find();
  }

  private static String formatResult(StepAccess increment) {
    return Long.toString(increment.access().after().number());
  }
}
