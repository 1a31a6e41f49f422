/** Recorded sandbox runs and store states. */
package io.raceproof.protocol.run;
