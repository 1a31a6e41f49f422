package io.raceproof.agent.replay;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.raceproof.agent.util.Reflection;
import io.raceproof.agent.util.WeakIdentityMap;
import io.raceproof.agent.weave.Advice.After;
import io.raceproof.agent.weave.Advice.Argument;
import io.raceproof.agent.weave.Advice.Before;
import io.raceproof.agent.weave.Advice.Return;
import io.raceproof.agent.weave.Advice.This;
import io.raceproof.redaction.JwtSignatures;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Makes a sandboxed service accept the placeholders of {@link JwtSignatures}. It instruments the
 * JDK's cryptography API, so the service's own JWT library still parses and checks the claims.
 */
final class JwtAdvice {
  private static final String MAC = "javax.crypto.Mac";
  private static final String SPRING_DISCOVERY =
      "org.springframework.security.oauth2.jwt.JwtDecoderProviderConfigurationUtils";
  private static final int MAX_INPUT_LENGTH = 64 * 1024;
  private static final Pattern SIGNING_INPUT = Pattern.compile("eyJ[\\w-]++\\.eyJ[\\w-]++");
  private static final WeakIdentityMap<Object, StringBuilder> MAC_INPUTS = new WeakIdentityMap<>();

  private JwtAdvice() {}

  @Before(type = MAC, method = "update(B)")
  static void captureByte(@This Object mac, @Argument(0) byte input) {
    captureArray(mac, new byte[] {input});
  }

  @Before(type = MAC, method = "update([B)")
  static void captureArray(@This Object mac, @Argument(0) byte @Nullable [] input) {
    if (input != null) {
      captureBuffer(mac, ByteBuffer.wrap(input));
    }
  }

  @After(type = MAC, method = "update([BII)")
  static void captureRange(
      @This Object mac,
      @Argument(0) byte @Nullable [] input,
      @Argument(1) int offset,
      @Argument(2) int length) {
    if (input != null) {
      captureBuffer(mac, ByteBuffer.wrap(input, offset, length));
    }
  }

  @Before(type = MAC, method = "update(Ljava/nio/ByteBuffer;)")
  static void captureBuffer(@This Object mac, @Argument(0) ByteBuffer input) {
    StringBuilder captured = MAC_INPUTS.computeIfAbsent(mac, key -> new StringBuilder());
    if (captured.length() < MAX_INPUT_LENGTH) {
      captured.append(ISO_8859_1.decode(input.duplicate()));
    }
  }

  @Before(
      type = MAC,
      method = {"init(", "reset()"})
  static void discardInput(@This Object mac) {
    MAC_INPUTS.remove(mac);
  }

  /** Covers both verifying and signing, so a token issued in a replay equals the recorded one. */
  @After(type = MAC, method = "doFinal()")
  static byte[] replaceMac(@This Object mac, @Return byte[] result) {
    StringBuilder input = MAC_INPUTS.remove(mac);
    return input != null && SIGNING_INPUT.matcher(input).matches()
        ? JwtSignatures.createPlaceholder(input.toString(), result.length)
        : result;
  }

  @Before(type = "java.security.Signature", method = "verify([B)", skipBody = true)
  static @Nullable Boolean acceptPlaceholder(@Argument(0) byte[] signature) {
    return JwtSignatures.isPlaceholder(signature) ? Boolean.TRUE : null;
  }

  /** Spring Security requests the metadata of an {@code issuer-uri} at the first token. */
  @Before(
      type = SPRING_DISCOVERY,
      method = "getConfiguration(Ljava/lang/String;",
      skipBody = true,
      optional = true)
  static Map<String, Object> skipDiscovery(@Argument(0) String issuer) {
    return Map.of("issuer", issuer, "jwks_uri", issuer);
  }

  @Before(type = SPRING_DISCOVERY, method = "getJWSAlgorithms(", skipBody = true, optional = true)
  static Set<Object> skipAlgorithmLookup(@Argument(0) Object keySource)
      throws ReflectiveOperationException {
    return Set.of(
        Class.forName("com.nimbusds.jose.JWSAlgorithm", true, keySource.getClass().getClassLoader())
            .getField("RS256")
            .get(null));
  }

  /**
   * Skips Nimbus's download of the issuer's keys, which a sandbox cannot reach. Spring Security
   * validates the returned claims itself.
   */
  @Before(
      type = "com.nimbusds.jwt.proc.DefaultJWTProcessor",
      method = "process(Lcom/nimbusds/jwt/SignedJWT;",
      skipBody = true,
      optional = true)
  static @Nullable Object skipKeyLookup(@Argument(0) Object token) {
    Object signature = Reflection.requireProperty(token, "getSignature");
    return JwtSignatures.isPlaceholder((byte[]) Reflection.requireProperty(signature, "decode"))
        ? Reflection.requireProperty(token, "getJWTClaimsSet")
        : null;
  }
}
