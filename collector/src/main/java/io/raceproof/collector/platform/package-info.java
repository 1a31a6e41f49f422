/** The network, disk and clock interfaces that a simulation replaces. */
package io.raceproof.collector.platform;
