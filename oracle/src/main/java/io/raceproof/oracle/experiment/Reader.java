package io.raceproof.oracle.experiment;

import io.raceproof.protocol.event.Trace;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A recorded example of code that uses a key.
 *
 * @param period the interval between the runs of a job; null for other code, or if it is unknown
 */
public record Reader(Trace trace, @Nullable Duration period) {}
