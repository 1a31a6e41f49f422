package io.raceproof.server.rpc;

import io.raceproof.protocol.cluster.LeaderBusyException;
import io.raceproof.protocol.cluster.StaleCommandException;
import io.raceproof.protocol.codec.FormatException;
import io.raceproof.protocol.json.Json;
import java.io.IOException;
import java.util.NoSuchElementException;
import java.util.Optional;

/** The body of an error response, and the mapping between exceptions and HTTP statuses. */
public record ApiError(String error) {
  public static int getStatus(Exception exception) {
    if (exception instanceof StaleCommandException) {
      return 409;
    }
    if (exception instanceof IllegalArgumentException || exception instanceof FormatException) {
      return 400;
    }
    if (exception instanceof NoSuchElementException) {
      return 404;
    }
    if (exception instanceof LeaderBusyException) {
      return 429;
    }
    return exception instanceof IOException ? 503 : 500;
  }

  static void throwException(String baseUrl, int status, byte[] body) throws IOException {
    String message =
        decodeMessage(body)
            .orElseThrow(
                () ->
                    new IOException(
                        baseUrl + " answered HTTP " + status + " without a Raceproof error"));
    switch (status) {
      case 400, 413 -> throw new IllegalArgumentException(message);
      case 404 -> throw new NoSuchElementException(message);
      case 409 -> throw new StaleCommandException(message);
      case 429 -> throw new LeaderBusyException(message);
      default -> throw new IOException(message);
    }
  }

  private static Optional<String> decodeMessage(byte[] body) {
    try {
      return Optional.ofNullable(Json.decodeValue(body, ApiError.class).error());
    } catch (FormatException e) {
      return Optional.empty();
    }
  }
}
