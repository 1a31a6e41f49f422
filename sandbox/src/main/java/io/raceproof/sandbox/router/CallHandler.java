package io.raceproof.sandbox.router;

import io.raceproof.protocol.http.RecordedRequest;
import io.raceproof.protocol.http.RecordedResponse;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Answers the HTTP requests that services send. Called on any thread, which it may block. */
public interface CallHandler {
  /** An empty response or an exception closes the caller's connection. */
  CompletableFuture<Optional<RecordedResponse>> handleCall(
      Destination destination, RecordedRequest request) throws IOException;

  /** Notes a connection that was closed because its protocol is unknown. */
  default void handleUnknownProtocol(Destination destination) {}
}
