/** Evaluates declared invariants on a store's state. */
package io.raceproof.invariant;
