/** Gates, virtual time and network redirection inside a sandbox. */
package io.raceproof.agent.replay;
