/** Counts operations of libraries that the agent does not record. */
package io.raceproof.agent.hook.unsupported;
