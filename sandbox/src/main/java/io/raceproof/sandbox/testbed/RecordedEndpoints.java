package io.raceproof.sandbox.testbed;

import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.KeyPattern;
import io.raceproof.protocol.gate.ReplayEnvironment;
import io.raceproof.protocol.http.HttpHeader;
import io.raceproof.protocol.http.RecordedRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Keeps the code sites of a replayed request equal to the recorded ones. Production's agent takes a
 * position in the path for an id once it has seen many words there, which a sandbox's has not.
 */
final class RecordedEndpoints {
  private RecordedEndpoints() {}

  /**
   * Returns {@code request} with the endpoint of {@code entry}, if that generalizes a word of it.
   */
  static RecordedRequest addHeader(RecordedRequest request, Event entry) {
    List<HttpHeader> headers = new ArrayList<>(request.headers());
    // A service may have copied the header from its own request.
    headers.removeIf(header -> header.name().equals(ReplayEnvironment.ENDPOINT_HEADER_NAME));
    String recorded = entry.site().endpoint();
    String inferred = request.method() + " " + KeyPattern.inferPattern(request.getPath());
    if (isGeneralization(recorded.split("/", -1), inferred.split("/", -1))) {
      headers.add(new HttpHeader(ReplayEnvironment.ENDPOINT_HEADER_NAME, recorded));
    }
    return new RecordedRequest(request.method(), request.uri(), headers, request.body());
  }

  private static boolean isGeneralization(String[] general, String[] segments) {
    return general.length == segments.length
        && !Arrays.equals(general, segments)
        && IntStream.range(0, general.length)
            .allMatch(
                index ->
                    general[index].equals(segments[index])
                        || general[index].equals(KeyPattern.PLACEHOLDER));
  }
}
