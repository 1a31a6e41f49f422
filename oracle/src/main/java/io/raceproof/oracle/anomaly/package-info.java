/**
 * Compares a suspect run with its references, and finds the dependency edges that explain a
 * difference.
 */
package io.raceproof.oracle.anomaly;
