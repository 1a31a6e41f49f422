/** The input of the harm rules. */
package io.raceproof.replay.run;
