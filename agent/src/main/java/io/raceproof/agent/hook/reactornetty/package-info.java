/** Hooks for the Reactor Netty client. */
package io.raceproof.agent.hook.reactornetty;
