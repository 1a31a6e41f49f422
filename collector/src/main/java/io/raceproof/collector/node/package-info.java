/** Runs a collector inside a node. */
package io.raceproof.collector.node;
