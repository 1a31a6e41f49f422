/** Executes and searches schedules. */
package io.raceproof.replay.schedule;
