/** Derives actors, live services and order constraints from a candidate. */
package io.raceproof.replay.plan;
