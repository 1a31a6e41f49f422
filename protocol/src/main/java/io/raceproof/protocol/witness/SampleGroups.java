package io.raceproof.protocol.witness;

import java.util.List;

/**
 * The groups of similar classes to which a witness's class belongs. While the replay queue is long,
 * a class waits if each of its groups has a representative. A group never shares a verdict. See
 * journal/caller-sampling.md.
 *
 * @param codeGroupIds groups whose classes differ in their callers
 * @param callerGroupIds groups whose classes have one caller in common
 */
public record SampleGroups(List<Long> codeGroupIds, List<Long> callerGroupIds) {}
