package com.example.sandboxed;

import com.auth0.jwt.JWT;
import com.auth0.jwt.algorithms.Algorithm;
import io.jsonwebtoken.Jwts;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.Key;
import java.security.KeyPair;
import java.security.interfaces.ECPublicKey;
import java.security.interfaces.RSAPublicKey;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import javax.crypto.SecretKey;
import org.springframework.security.oauth2.jwt.JwtDecoders;

/** Verifies redacted JWTs with real libraries. The tokens expire a minute after the task's time. */
final class JwtLibraries {
  private static final String ISSUER = "https://issuer.invalid";

  private JwtLibraries() {}

  /** Returns the subject that each combination of a library and an algorithm reads. */
  static String verifyRedactedTokens() throws Exception {
    SecretKey secret = Jwts.SIG.HS256.key().build();
    KeyPair rsa = Jwts.SIG.RS256.keyPair().build();
    KeyPair ecdsa = Jwts.SIG.ES256.keyPair().build();
    String hmacToken = issueRedactedToken(secret);
    String rsaToken = issueRedactedToken(rsa.getPrivate());
    String ecdsaToken = issueRedactedToken(ecdsa.getPrivate());
    return String.join(
        "",
        Jwts.parser()
            .verifyWith(secret)
            .build()
            .parseSignedClaims(hmacToken)
            .getPayload()
            .getSubject(),
        verifyWithJjwt(rsa, rsaToken),
        verifyWithJjwt(ecdsa, ecdsaToken),
        verifyWithAuth0(Algorithm.HMAC256(secret.getEncoded()), hmacToken),
        verifyWithAuth0(Algorithm.RSA256((RSAPublicKey) rsa.getPublic()), rsaToken),
        verifyWithAuth0(Algorithm.ECDSA256((ECPublicKey) ecdsa.getPublic()), ecdsaToken),
        JwtDecoders.fromIssuerLocation(ISSUER).decode(rsaToken).getSubject());
  }

  private static String verifyWithJjwt(KeyPair keys, String token) {
    return Jwts.parser()
        .verifyWith(keys.getPublic())
        .build()
        .parseSignedClaims(token)
        .getPayload()
        .getSubject();
  }

  private static String verifyWithAuth0(Algorithm algorithm, String token) {
    return JWT.require(algorithm).build().verify(token).getSubject();
  }

  /** The redactor is the attached agent's, which this module is not compiled against. */
  private static String issueRedactedToken(Key key) throws Exception {
    String token =
        Jwts.builder()
            .subject("7")
            .issuer(ISSUER)
            .expiration(Date.from(Instant.now().plusSeconds(60)))
            .signWith(key)
            .compact();
    Files.writeString(Path.of("redaction.key"), "key");
    Class<?> type = Class.forName("io.raceproof.redaction.Redactor");
    Object redactor =
        type.getMethod("create", Path.class, List.class).invoke(null, Path.of(""), List.of());
    String redacted = (String) type.getMethod("redactText", String.class).invoke(redactor, token);
    if (!redacted.contains(".redacted")) {
      throw new IllegalStateException("the " + key.getAlgorithm() + " token was not redacted");
    }
    return redacted;
  }
}
