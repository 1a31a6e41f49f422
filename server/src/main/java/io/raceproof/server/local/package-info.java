/** Starts and stops a cluster on one machine. */
package io.raceproof.server.local;
