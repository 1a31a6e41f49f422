package io.raceproof.faulttest.cluster;

import io.raceproof.server.security.Credentials;
import java.util.List;

/**
 * How clients reach a cluster whose nodes use the default ports.
 *
 * @param collectorHosts the hosts that accept events; their APIs answer for the whole cluster
 */
public record Endpoints(List<String> collectorHosts, Credentials credentials) {
  public static final int API_PORT = 7400;
  public static final int DATA_PORT = 7450;

  public static String formatApiUrl(String host) {
    return "https://" + host + ":" + API_PORT;
  }
}
