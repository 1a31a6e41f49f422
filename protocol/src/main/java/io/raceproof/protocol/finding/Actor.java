package io.raceproof.protocol.finding;

import org.jspecify.annotations.Nullable;

/**
 * A request, branch, delivery or attempt that takes part in a race.
 *
 * @param name a short column title: A, B or C
 * @param w3cTraceId the id in the request's {@code traceparent} header, if it had one
 */
public record Actor(
    String name, String service, String description, long traceId, @Nullable String w3cTraceId) {}
