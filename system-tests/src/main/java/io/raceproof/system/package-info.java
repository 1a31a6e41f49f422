/** Fixtures for process-level tests. */
package io.raceproof.system;
