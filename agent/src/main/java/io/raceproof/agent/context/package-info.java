/** The task that a thread runs, and its causal position. */
package io.raceproof.agent.context;
