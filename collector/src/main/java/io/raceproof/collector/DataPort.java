package io.raceproof.collector;

import io.raceproof.collector.io.DataTls;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * Where a collector listens for emitters and peers, and how it authenticates them.
 *
 * @param emitterToken empty to accept any emitter
 * @param peerToken empty to accept any peer
 * @param tls holds this node's key and trusts its peers' certificates; null for plain TCP
 */
public record DataPort(
    InetSocketAddress bindAddress, String emitterToken, String peerToken, @Nullable DataTls tls) {
  public DataPort {
    if (bindAddress.isUnresolved()) {
      throw new IllegalArgumentException("bindAddress " + bindAddress + " does not resolve");
    }
    if (!bindAddress.getAddress().isLoopbackAddress()
        && (emitterToken.isEmpty() || peerToken.isEmpty() || tls == null)) {
      throw new IllegalArgumentException(
          "bindAddress "
              + bindAddress
              + " is not loopback, so it needs an emitter token, a peer token and TLS");
    }
  }

  /** Omits the tokens. */
  @Override
  public String toString() {
    return bindAddress.toString();
  }
}
