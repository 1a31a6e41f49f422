/** Messages between a sandbox and its agents. */
package io.raceproof.protocol.gate;
