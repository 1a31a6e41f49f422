/** The process that proves candidates inside a sandbox. */
package io.raceproof.replay.host;
