/** Captures the code site of an operation. */
package io.raceproof.agent.site;
