/** The collector's state machine and settings. */
package io.raceproof.collector;
