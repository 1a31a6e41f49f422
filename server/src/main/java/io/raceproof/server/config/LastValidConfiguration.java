package io.raceproof.server.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.raceproof.protocol.codec.FormatException;
import io.raceproof.protocol.io.PrivateFiles;
import io.raceproof.protocol.json.Json;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Optional;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's copy of its last valid configuration, with which it restarts while the files are
 * invalid. It is only a fallback, so no failure to write or read it is an error.
 *
 * <p>The file is a nonce and the AES-GCM encryption of JSON, because a data directory must not
 * reveal the catalog's secrets. Its key also depends on the format and the main file's path, so a
 * wrong path stays an error.
 */
public final class LastValidConfiguration {
  private static final Logger LOG = LoggerFactory.getLogger(LastValidConfiguration.class);
  private static final int VERSION = 1;
  private static final int NONCE_BYTES = 12;
  private static final int TAG_BITS = 128;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final Path file;
  private final String keyMaterial;

  /** {@code secret} is kept outside {@code dataDirectory}; it is empty without credentials. */
  public LastValidConfiguration(Path dataDirectory, Path mainFile, String secret) {
    file = dataDirectory.resolve("last-configuration");
    keyMaterial = VERSION + "\0" + mainFile.toAbsolutePath().normalize() + "\0" + secret;
  }

  void writeCopy(ServerConfiguration configuration) {
    byte[] nonce = new byte[NONCE_BYTES];
    RANDOM.nextBytes(nonce);
    try {
      byte[] encrypted =
          createCipher(Cipher.ENCRYPT_MODE, nonce).doFinal(Json.encodeValue(configuration));
      PrivateFiles.writeFile(
          file,
          ByteBuffer.allocate(NONCE_BYTES + encrypted.length).put(nonce).put(encrypted).array());
    } catch (IOException | GeneralSecurityException e) {
      LOG.warn("Cannot keep a copy of the configuration: {}", e.toString());
    }
  }

  Optional<ServerConfiguration> readCopy() {
    try {
      byte[] content = Files.readAllBytes(file);
      return content.length < NONCE_BYTES + TAG_BITS / Byte.SIZE
          ? Optional.empty()
          : Optional.of(
              Json.decodeValue(
                  createCipher(Cipher.DECRYPT_MODE, content)
                      .doFinal(content, NONCE_BYTES, content.length - NONCE_BYTES),
                  ServerConfiguration.class));
    } catch (IOException | GeneralSecurityException | FormatException absentOrUnreadable) {
      return Optional.empty();
    }
  }

  /** {@code header} starts with the nonce. */
  private Cipher createCipher(int mode, byte[] header) throws GeneralSecurityException {
    byte[] key = MessageDigest.getInstance("SHA-256").digest(keyMaterial.getBytes(UTF_8));
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(
        mode,
        new SecretKeySpec(key, "AES"),
        new GCMParameterSpec(TAG_BITS, header, 0, NONCE_BYTES));
    return cipher;
  }
}
