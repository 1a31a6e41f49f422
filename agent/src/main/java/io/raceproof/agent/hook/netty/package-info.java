/** Netty's executors for application tasks. */
package io.raceproof.agent.hook.netty;
