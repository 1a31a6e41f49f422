package io.raceproof.emitter;

import io.raceproof.protocol.io.StreamFiles;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** An emitter's token, and the certificates of the cluster's authority. Thread-safe. */
final class Credentials {
  private final String token;
  private final @Nullable KeyStore trustStore;

  /** Created at the first connection, since TLS then reads the process's security properties. */
  private @Nullable SSLContext tlsContext;

  private Credentials(String token, @Nullable KeyStore trustStore) {
    this.token = token;
    this.trustStore = trustStore;
  }

  static Credentials load(@Nullable Path directory) throws IOException {
    if (directory == null) {
      return new Credentials("", null);
    }
    Path authorityFile = directory.resolve("ca.pem");
    try (InputStream input = new ByteArrayInputStream(StreamFiles.readBytes(authorityFile))) {
      KeyStore trustStore = KeyStore.getInstance(KeyStore.getDefaultType());
      trustStore.load(null, null);
      for (Certificate certificate :
          CertificateFactory.getInstance("X.509").generateCertificates(input)) {
        trustStore.setCertificateEntry("authority-" + trustStore.size(), certificate);
      }
      return new Credentials(
          StreamFiles.readText(directory.resolve("emitter.token")).strip(), trustStore);
    } catch (GeneralSecurityException e) {
      throw new IOException(authorityFile + " is not a PEM certificate: " + e.getMessage(), e);
    }
  }

  String getToken() {
    return token;
  }

  /**
   * Wraps the connected {@code socket} in TLS, if configured, and verifies the name {@code host}.
   */
  Socket secureSocket(Socket socket, String host) throws IOException {
    if (trustStore == null) {
      return socket;
    }
    SSLSocket secured =
        (SSLSocket)
            getTlsContext().getSocketFactory().createSocket(socket, host, socket.getPort(), true);
    SSLParameters parameters = secured.getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    secured.setSSLParameters(parameters);
    secured.startHandshake();
    return secured;
  }

  private synchronized SSLContext getTlsContext() throws SSLHandshakeException {
    if (tlsContext == null) {
      try {
        TrustManagerFactory trustManagers =
            TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trustManagers.init(trustStore);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, trustManagers.getTrustManagers(), null);
        tlsContext = context;
      } catch (GeneralSecurityException e) {
        throw new SSLHandshakeException("cannot set up TLS: " + e);
      }
    }
    return tlsContext;
  }
}
