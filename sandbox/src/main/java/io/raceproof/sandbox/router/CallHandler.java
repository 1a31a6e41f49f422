package io.raceproof.sandbox.router;

import io.raceproof.protocol.http.RecordedRequest;
import io.raceproof.protocol.http.RecordedResponse;
import java.io.IOException;

/** Answers the HTTP requests that services send. Called on one thread for each connection. */
public interface CallHandler {
  /** Blocks until the response is decided. An exception closes the caller's connection. */
  RecordedResponse handleCall(Destination destination, RecordedRequest request) throws IOException;

  /** Notes a connection that was closed because its protocol is unknown. */
  default void handleUnknownProtocol(Destination destination) {}
}
