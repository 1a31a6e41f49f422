/** Answers calls from the recording. */
package io.raceproof.replay.stub;
