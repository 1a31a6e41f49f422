package io.raceproof.agent.hook.redis;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;

/** Connects a socket with the same transport security as a connection of the service. */
public interface ProbeConnector {
  int TIMEOUT_MILLIS = 2000;

  ProbeConnector PLAINTEXT = ProbeConnector::connectPlaintext;

  Socket connectSocket(InetSocketAddress address) throws IOException;

  /** Returns null if {@code engine} is not from an {@link SSLContext}, as with OpenSSL. */
  static @Nullable ProbeConnector forEngine(SSLEngine engine) {
    SSLContext context = TlsContextAdvice.findContext(engine);
    if (context == null) {
      return null;
    }
    String peerHost = engine.getPeerHost();
    SSLParameters parameters = engine.getSSLParameters();
    return address -> {
      Socket plaintext = connectPlaintext(address);
      try {
        SSLSocket socket =
            (SSLSocket)
                context
                    .getSocketFactory()
                    .createSocket(plaintext, peerHost, address.getPort(), true);
        socket.setSSLParameters(parameters);
        return socket;
      } catch (IOException | RuntimeException failure) {
        plaintext.close();
        throw failure;
      }
    };
  }

  private static Socket connectPlaintext(InetSocketAddress address) throws IOException {
    Socket socket = new Socket();
    try {
      socket.setTcpNoDelay(true);
      socket.connect(address, TIMEOUT_MILLIS);
      return socket;
    } catch (IOException | RuntimeException failure) {
      socket.close();
      throw failure;
    }
  }
}
