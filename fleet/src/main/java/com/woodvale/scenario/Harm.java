package com.woodvale.scenario;

/** A wrong outcome that the audit found, and the time of the request or task that caused it. */
public record Harm(long epochMillis, long entityId, String description) {}
