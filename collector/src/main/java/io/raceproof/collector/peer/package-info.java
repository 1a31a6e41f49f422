/** Messages and connections between collectors. */
package io.raceproof.collector.peer;
