/** Reduces a run to comparable cells, answers and actions, with noise masked by experiment. */
package io.raceproof.oracle.outcome;
