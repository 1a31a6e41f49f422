/** The list of library hooks. */
package io.raceproof.agent.hook;
