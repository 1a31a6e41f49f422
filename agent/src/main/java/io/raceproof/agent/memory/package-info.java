/** Charges everything that hooks retain to the one memory budget of the process. */
package io.raceproof.agent.memory;
