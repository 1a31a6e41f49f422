package io.raceproof.oracle.experiment;

import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.run.StoredValue;
import org.jspecify.annotations.Nullable;

/** Replaces the value of {@code key}, or deletes the key if {@code value} is null. */
public record StateEdit(Resource key, @Nullable StoredValue value) {}
