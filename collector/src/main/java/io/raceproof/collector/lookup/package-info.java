/** Finds traces and operations in the logs. */
package io.raceproof.collector.lookup;
