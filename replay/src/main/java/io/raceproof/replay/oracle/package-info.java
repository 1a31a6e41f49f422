/** Harm rules. */
package io.raceproof.replay.oracle;
