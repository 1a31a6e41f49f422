package io.raceproof.sandbox.testbed;

import io.raceproof.protocol.http.HttpHeader;
import io.raceproof.protocol.http.RecordedRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a proxy did to a request, as shown by one recorded call as {@code sent} and as {@code
 * received}.
 */
record ProxyRewrite(RecordedRequest sent, RecordedRequest received) {
  private static final Pattern TOKEN_BOUNDARY = Pattern.compile("(?<=[/?&=])|(?=[/?&=])");

  /**
   * Returns {@code uri} as the proxy would pass it on, or unchanged if the recorded call does not
   * tell.
   */
  String rewriteUri(String uri) {
    List<String> before = splitUri(sent.uri());
    List<String> after = splitUri(received.uri());
    List<String> live = splitUri(uri);
    if (sent.getPath().equals(received.getPath()) && before.size() == after.size()) {
      return uri;
    }
    int suffixLength = 0;
    while (suffixLength < Math.min(before.size(), after.size())
        && before
            .get(before.size() - 1 - suffixLength)
            .equals(after.get(after.size() - 1 - suffixLength))) {
      suffixLength++;
    }
    int prefixLength = before.size() - suffixLength;
    if (live.size() < prefixLength) {
      return uri;
    }
    // The prefix may hold ids that the proxy moves.
    List<String> newPrefix = after.subList(0, after.size() - suffixLength);
    Map<String, String> replacements = new HashMap<>();
    for (int index = 0; index < prefixLength; index++) {
      if (!live.get(index).equals(before.get(index))) {
        replacements.put(before.get(index), live.get(index));
      }
    }
    return newPrefix.containsAll(replacements.keySet())
        ? Stream.concat(
                newPrefix.stream().map(token -> replacements.getOrDefault(token, token)),
                live.stream().skip(prefixLength))
            .collect(Collectors.joining())
        : uri;
  }

  /**
   * Returns the headers that the proxy added and {@code live} lacks, such as a gateway's user id.
   */
  List<HttpHeader> listAddedHeaders(RecordedRequest live) {
    return received.headers().stream()
        .filter(
            header ->
                Stream.of(sent, live)
                    .allMatch(
                        request ->
                            HttpHeader.findValue(request.headers(), header.name()).isEmpty()))
        .toList();
  }

  private static List<String> splitUri(String uri) {
    return TOKEN_BOUNDARY.splitAsStream(uri).toList();
  }
}
