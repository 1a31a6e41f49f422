/** Performs the oracle's experiments in the sandbox. */
package io.raceproof.replay.experiment;
