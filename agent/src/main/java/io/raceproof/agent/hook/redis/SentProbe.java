package io.raceproof.agent.hook.redis;

/** A probe, and the connection on which it was submitted. */
record SentProbe(ProbeConnection connection, Probe probe) {}
