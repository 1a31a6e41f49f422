package io.raceproof.oracle.consequence;

import org.jspecify.annotations.Nullable;

/**
 * How a difference disappears.
 *
 * @param objection what the experiments leave open about that; null if they show it
 */
public record Repair(String description, @Nullable String objection) {}
