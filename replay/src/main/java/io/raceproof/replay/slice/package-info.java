/** Decides how much of its traces a replay must run. docs/slicing.md has the argument. */
package io.raceproof.replay.slice;
