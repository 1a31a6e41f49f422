package io.raceproof.protocol.run;

import java.util.List;

/**
 * One execution of some actors from the common seed, until their asynchronous work ended.
 *
 * @param actorOrder the actors that ran, in starting order
 * @param steps every entry, call, command and consumed-values event, in order of completion
 */
public record Run(List<Integer> actorOrder, List<RunStep> steps, StoreState finalState) {}
