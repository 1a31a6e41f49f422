/** Measures one shard's cost. */
package io.raceproof.benchmarks.hotkey;
