/** Rewrites application call sites that read clocks, draw random values or wait. */
package io.raceproof.agent.callsite;
