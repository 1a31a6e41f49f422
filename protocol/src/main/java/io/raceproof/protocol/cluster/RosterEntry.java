package io.raceproof.protocol.cluster;

import org.jspecify.annotations.Nullable;

/** An emitter that windows wait for, from its start until its {@code retirement}. */
public record RosterEntry(EmitterRegistration registration, @Nullable Retirement retirement) {}
