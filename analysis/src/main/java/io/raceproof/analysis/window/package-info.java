/** Decides which windows are complete. */
package io.raceproof.analysis.window;
