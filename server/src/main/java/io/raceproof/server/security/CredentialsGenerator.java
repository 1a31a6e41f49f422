package io.raceproof.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.raceproof.protocol.io.JdkTools;
import io.raceproof.protocol.io.PrivateFiles;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Creates a {@link Credentials} directory with the JDK's {@code keytool}. An existing authority and
 * existing tokens are kept, so a second run only issues a node certificate for a new host list.
 */
public final class CredentialsGenerator {
  private static final String CA_KEY_STORE_FILE = "ca.p12";
  private static final String REDACTION_KEY_FILE = "redaction.key";
  private static final Pattern IP_ADDRESS = Pattern.compile("[0-9.]+|[0-9a-fA-F.]*:[0-9a-fA-F:.]*");
  private static final Pattern HOST_NAME = Pattern.compile("(\\*\\.)?[A-Za-z0-9][A-Za-z0-9.-]*");

  private CredentialsGenerator() {}

  public static Credentials createCredentials(Path directory, List<String> hosts)
      throws IOException {
    String alternativeNames =
        Stream.concat(Stream.of("localhost", "127.0.0.1"), hosts.stream())
            .distinct()
            .map(CredentialsGenerator::formatAlternativeName)
            .collect(Collectors.joining(","));
    Files.createDirectories(directory);
    // keytool creates files with default permissions, so it works in a directory of mode 0700.
    Path workDirectory = Files.createTempDirectory(directory, ".work");
    Path keyStore = workDirectory.resolve(CA_KEY_STORE_FILE);
    try {
      issueCertificates(directory, keyStore, alternativeNames);
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot write the node key store: " + e, e);
    } finally {
      Files.deleteIfExists(keyStore);
      Files.delete(workDirectory);
    }
    for (TokenKind kind : TokenKind.values()) {
      writeSecretIfAbsent(directory.resolve(kind.getFileName()));
    }
    writeSecretIfAbsent(directory.resolve(REDACTION_KEY_FILE));
    return new Credentials(directory);
  }

  private static void issueCertificates(Path directory, Path keyStore, String alternativeNames)
      throws IOException, GeneralSecurityException {
    Path authority = directory.resolve(CA_KEY_STORE_FILE);
    if (Files.exists(authority)) {
      Files.copy(authority, keyStore);
    } else if (Files.exists(directory.resolve(Credentials.CA_CERTIFICATE_FILE))) {
      throw new IllegalArgumentException(
          directory
              + " has ca.pem but not its key ca.p12; use the directory in which the credentials were created");
    } else {
      runKeytool(
          keyStore,
          "-genkeypair -alias ca -keyalg EC -dname CN=raceproof-ca -validity 3650 -ext bc:c -ext ku:c=keyCertSign");
      PrivateFiles.writeFile(authority, Files.readAllBytes(keyStore));
    }
    Path certificateFile = directory.resolve(Credentials.CA_CERTIFICATE_FILE);
    byte[] certificate = runKeytool(keyStore, "-exportcert -rfc -alias ca");
    // A write truncates the file first, and processes may read it during a renewal.
    if (!Files.exists(certificateFile)
        || !Arrays.equals(certificate, Files.readAllBytes(certificateFile))) {
      Files.write(certificateFile, certificate);
    }
    runKeytool(
        keyStore,
        "-genkeypair -alias node -signer ca -keyalg EC -dname CN=raceproof-node -startdate -1d -validity 825 -ext eku=serverAuth,clientAuth -ext san="
            + alternativeNames);

    char[] password = Credentials.KEY_STORE_PASSWORD.toCharArray();
    KeyStore.PasswordProtection protection = new KeyStore.PasswordProtection(password);
    KeyStore nodeStore = KeyStore.getInstance("PKCS12");
    nodeStore.load(null, null);
    nodeStore.setEntry(
        "node",
        KeyStore.getInstance(keyStore.toFile(), password).getEntry("node", protection),
        protection);
    ByteArrayOutputStream encoded = new ByteArrayOutputStream();
    nodeStore.store(encoded, password);
    PrivateFiles.writeFile(
        directory.resolve(Credentials.NODE_KEY_STORE_FILE), encoded.toByteArray());
  }

  private static String formatAlternativeName(String host) {
    if (IP_ADDRESS.matcher(host).matches()) {
      return "ip:" + host;
    }
    if (!HOST_NAME.matcher(host).matches()) {
      throw new IllegalArgumentException("'" + host + "' is neither a host name nor an IP address");
    }
    return "dns:" + host;
  }

  private static void writeSecretIfAbsent(Path file) throws IOException {
    if (!Files.exists(file)) {
      byte[] secret = new byte[32];
      new SecureRandom().nextBytes(secret);
      PrivateFiles.writeFile(file, (HexFormat.of().formatHex(secret) + "\n").getBytes(UTF_8));
    }
  }

  private static byte[] runKeytool(Path keyStore, String arguments) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(JdkTools.getPath("keytool"));
    command.addAll(List.of(arguments.split(" ", -1)));
    command.addAll(
        List.of("-keystore", keyStore.toString(), "-storepass", Credentials.KEY_STORE_PASSWORD));
    Process process = new ProcessBuilder(command).start();
    byte[] output = process.getInputStream().readAllBytes();
    String errors = new String(process.getErrorStream().readAllBytes(), UTF_8);
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException("keytool failed: " + (new String(output, UTF_8) + errors).strip());
    }
    return output;
  }
}
