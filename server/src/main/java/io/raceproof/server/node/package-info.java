/** Wires the roles of one node. */
package io.raceproof.server.node;
