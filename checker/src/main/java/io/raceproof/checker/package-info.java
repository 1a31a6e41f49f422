/** Validates a proof from its bundle alone, and shares no rule with the oracle. */
package io.raceproof.checker;
