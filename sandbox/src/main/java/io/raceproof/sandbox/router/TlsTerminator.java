package io.raceproof.sandbox.router;

import io.raceproof.protocol.io.JdkTools;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;

/**
 * Accepts TLS with a self-signed certificate for the destination. In replay mode the agent trusts
 * any certificate, but HTTP clients still compare its names. Thread-safe.
 */
final class TlsTerminator {
  private static final String PASSWORD = "sandbox";

  private final Path scratchDirectory;
  private final Map<Destination, SSLSocketFactory> factories = new HashMap<>();

  TlsTerminator(Path scratchDirectory) {
    this.scratchDirectory = scratchDirectory;
  }

  /** Wraps {@code socket}, from which {@code consumedPrefix} has already been read. */
  synchronized Socket acceptHandshake(Socket socket, byte[] consumedPrefix, Destination destination)
      throws IOException {
    SSLSocketFactory factory = factories.get(destination);
    if (factory == null) {
      factory = createFactory(generateKeyStore(destination));
      factories.put(destination, factory);
    }
    SSLSocket plaintext =
        (SSLSocket) factory.createSocket(socket, new ByteArrayInputStream(consumedPrefix), true);
    // Only a gRPC client offers HTTP/2 without HTTP/1.1.
    plaintext.setHandshakeApplicationProtocolSelector(
        (unused, offered) -> offered.contains("h2") && !offered.contains("http/1.1") ? "h2" : "");
    return plaintext;
  }

  /** The JDK has no API that issues a certificate, but every runtime has keytool. */
  private Path generateKeyStore(Destination destination) throws IOException {
    Path file = scratchDirectory.resolve("certificate-" + factories.size() + ".p12");
    StringBuilder names = new StringBuilder("san=ip:").append(destination.address());
    destination.hostNames().forEach(name -> names.append(",dns:").append(name));
    List<String> command = new ArrayList<>();
    command.add(JdkTools.getPath("keytool"));
    Collections.addAll(command, "-J-XX:TieredStopAtLevel=1", "-J-XX:+UseSerialGC", "-genkeypair");
    Collections.addAll(command, "-keyalg", "EC", "-dname", "CN=sandbox", "-ext", names.toString());
    Collections.addAll(command, "-keystore", file.toString(), "-storepass", PASSWORD);
    Process keytool = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(keytool.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (keytool.onExit().join().exitValue() != 0) {
      throw new IOException("keytool failed for " + destination + ": " + output);
    }
    return file;
  }

  private static SSLSocketFactory createFactory(Path keyStoreFile) throws IOException {
    try {
      KeyManagerFactory keys =
          KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
      keys.init(
          KeyStore.getInstance(keyStoreFile.toFile(), PASSWORD.toCharArray()),
          PASSWORD.toCharArray());
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(keys.getKeyManagers(), null, null);
      return context.getSocketFactory();
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot load " + keyStoreFile, e);
    }
  }
}
