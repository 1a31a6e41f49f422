package io.raceproof.server.rpc;

import io.raceproof.protocol.cluster.ExampleHolder;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.event.Trace;
import io.raceproof.protocol.json.Json;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.stream.Stream;

/** The examples of the collector at {@code url}. Thread-safe. */
public record ExampleClient(NodeClient client, String url) implements ExampleHolder {
  public static final String STORED_PATH = "/internal/examples/stored";
  public static final String EXAMPLES_PATH = "/internal/examples";
  public static final String TRACES_PATH = EXAMPLES_PATH + "/traces";
  public static final String TRACE_BATCH_PATH = EXAMPLES_PATH + "/trace-batch";

  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  @Override
  public List<Example> listExamples(List<Resource> keys) throws IOException {
    return List.of(sendRequest(EXAMPLES_PATH, keys, Example[].class));
  }

  @Override
  public List<Trace> readTraces(long traceId) throws IOException {
    return List.of(sendRequest(TRACES_PATH, traceId, Trace[].class));
  }

  @Override
  public List<List<Trace>> readTraceBatch(List<Long> traceIds) throws IOException {
    try {
      return Stream.of(sendRequest(TRACE_BATCH_PATH, traceIds, Trace[][].class))
          .map(List::of)
          .toList();
    } catch (IOException e) {
      if (isUnknownRoute(e)) {
        return List.of(readTraces(traceIds.get(0)));
      }
      throw e;
    }
  }

  /** A collector of a release without this request holds no example that could be copied. */
  @Override
  public List<Example> listStoredExamples() throws IOException {
    try {
      return List.of(sendRequest(STORED_PATH, List.of(), Example[].class));
    } catch (IOException e) {
      if (isUnknownRoute(e)) {
        return List.of();
      }
      throw e;
    }
  }

  private static boolean isUnknownRoute(IOException failure) {
    return failure.getCause() instanceof NoSuchElementException;
  }

  private <T> T sendRequest(String path, Object body, Class<T> replyType) throws IOException {
    try {
      return Json.decodeValue(
          client.sendRequest(url, NodeClient.Request.post(path, Json.encodeValue(body), TIMEOUT)),
          replyType);
    } catch (IllegalArgumentException | NoSuchElementException e) {
      throw new IOException(url + " rejected " + path + ": " + e.getMessage(), e);
    }
  }
}
