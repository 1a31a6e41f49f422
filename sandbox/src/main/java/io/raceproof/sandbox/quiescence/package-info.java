/** Detects when no thread of a service can run. */
package io.raceproof.sandbox.quiescence;
