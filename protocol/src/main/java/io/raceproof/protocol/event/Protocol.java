package io.raceproof.protocol.event;

/** Selects the encoding of an {@link Operation}'s request and response. Stored by ordinal. */
public enum Protocol {
  /** In-process events: {@link EventKind#VALUES} and {@link EventKind#JOIN}. */
  RUNTIME,
  /** One run of a scheduled job or of a background loop's iteration. */
  JOB,
  HTTP,
  REDIS,
  SQL,
  KAFKA,
  RABBITMQ,
  GRPC
}
