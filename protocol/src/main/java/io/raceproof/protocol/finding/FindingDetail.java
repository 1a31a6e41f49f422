package io.raceproof.protocol.finding;

import org.jspecify.annotations.Nullable;

/** A finding and its proof, which is null unless a replay has confirmed it. */
public record FindingDetail(Finding finding, @Nullable Proof proof) {}
