/** Reduces a shard's accesses to witnesses. */
package io.raceproof.analysis.shard;
