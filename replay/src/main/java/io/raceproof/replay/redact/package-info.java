/** Removes the catalog's secrets, and those that a replayed service computed, from its output. */
package io.raceproof.replay.redact;
