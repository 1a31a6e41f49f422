package io.raceproof.emitter;

import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** An emitter's token, and the TLS context that trusts the cluster's certificate authority. */
record Credentials(String token, @Nullable SSLContext tlsContext) {
  static Credentials load(@Nullable Path directory) throws IOException {
    if (directory == null) {
      return new Credentials("", null);
    }
    Path authorityFile = directory.resolve("ca.pem");
    try (InputStream input = Files.newInputStream(authorityFile)) {
      KeyStore trustStore = KeyStore.getInstance(KeyStore.getDefaultType());
      trustStore.load(null, null);
      for (Certificate certificate :
          CertificateFactory.getInstance("X.509").generateCertificates(input)) {
        trustStore.setCertificateEntry("authority-" + trustStore.size(), certificate);
      }
      TrustManagerFactory trustManagers =
          TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trustManagers.init(trustStore);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trustManagers.getTrustManagers(), null);
      return new Credentials(Files.readString(directory.resolve("emitter.token")).strip(), context);
    } catch (GeneralSecurityException e) {
      throw new IOException(authorityFile + " is not a PEM certificate: " + e.getMessage(), e);
    }
  }

  /**
   * Wraps the connected {@code socket} in TLS, if configured, and verifies the name {@code host}.
   */
  Socket secureSocket(Socket socket, String host) throws IOException {
    if (tlsContext == null) {
      return socket;
    }
    SSLSocket secured =
        (SSLSocket)
            tlsContext.getSocketFactory().createSocket(socket, host, socket.getPort(), true);
    SSLParameters parameters = secured.getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    secured.setSSLParameters(parameters);
    secured.startHandshake();
    return secured;
  }

  @Override
  public String toString() {
    return "Credentials";
  }
}
