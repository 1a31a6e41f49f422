/** Judges recorded runs, with no I/O and no knowledge of any store. */
package io.raceproof.oracle;
