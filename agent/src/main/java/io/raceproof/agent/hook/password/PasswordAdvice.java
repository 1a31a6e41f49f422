package io.raceproof.agent.hook.password;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.context.Tracer;
import io.raceproof.agent.weave.Advice.After;
import io.raceproof.agent.weave.Advice.Argument;
import io.raceproof.agent.weave.Advice.Before;
import io.raceproof.agent.weave.Advice.Return;
import io.raceproof.protocol.event.ConsumedValue;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Records that a password matched a stored hash, because the redacted password does not match the
 * redacted hash. A replay repeats that result for the same request and the same hash only.
 */
final class PasswordAdvice {
  private static final String SPRING = "org.springframework.security.crypto.";
  private static final String ARGON2 = SPRING + "argon2.Argon2PasswordEncoder";
  private static final String BCRYPT = SPRING + "bcrypt.BCryptPasswordEncoder";
  private static final String DELEGATING = SPRING + "password.DelegatingPasswordEncoder";
  private static final String PBKDF2 = SPRING + "password.Pbkdf2PasswordEncoder";
  private static final String SCRYPT = SPRING + "scrypt.SCryptPasswordEncoder";
  private static final String VERSION_7 = SPRING + "password.AbstractValidatingPasswordEncoder";
  private static final String MATCHES = "matches(Ljava/lang/CharSequence;Ljava/lang/String;)";
  private static final long MATCHED = 1;

  private PasswordAdvice() {}

  @Before(
      type = {ARGON2, BCRYPT, DELEGATING, PBKDF2, SCRYPT, VERSION_7},
      method = MATCHES,
      skipBody = true,
      optional = true)
  static @Nullable Boolean repeatMatch(@Argument(1) @Nullable String hash) {
    boolean matched = AgentRuntime.getBackend().isReplay() && hash != null && consumeMatch(hash);
    return matched ? Boolean.TRUE : null;
  }

  @After(
      type = {ARGON2, BCRYPT, DELEGATING, PBKDF2, SCRYPT, VERSION_7},
      method = MATCHES,
      optional = true)
  static void recordMatch(@Argument(1) @Nullable String hash, @Return boolean matched) {
    if (matched && hash != null && !AgentRuntime.getBackend().isReplay()) {
      var unused = consumeMatch(hash);
    }
  }

  /** Without a recorded value for the hash, a replay supplies 64 random bits. */
  private static boolean consumeMatch(String hash) {
    int key =
        Arrays.hashCode(AgentRuntime.getRedactor().redactField("password", hash.getBytes(UTF_8)));
    return Tracer.consumeValue(ConsumedValue.Source.RANDOM_BITS, key, MATCHED) == MATCHED;
  }
}
