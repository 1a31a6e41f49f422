/** JDK-only utilities of the agent. */
package io.raceproof.agent.util;
