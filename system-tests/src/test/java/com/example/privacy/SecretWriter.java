package com.example.privacy;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Base64;
import java.util.List;
import redis.clients.jedis.Jedis;

/** Stores secrets that come from the environment or from code, and never from a request. */
public final class SecretWriter {
  public static final String KEY_VARIABLE = "GATEWAY_API_KEY";
  public static final String PRODUCTION_KEY = "gw4Tn8Qx2Lr7Vb5Ky9Hs";
  public static final String PASSWORD_HASH = "$2b$10$Zq8vLw3NkT5yHs1RmXo7Ue";
  public static final String TOTP_SECRET = "JBSWY3DPEHPK3PXP";
  public static final String PIN = "73920415";
  public static final List<String> COMPUTED_SECRETS =
      List.of(PRODUCTION_KEY, "Zq8vLw3NkT5yHs1RmXo7Ue", TOTP_SECRET, PIN);

  private SecretWriter() {}

  /** Returns a response body that repeats the environment's key. */
  static byte[] storeSecrets(Jedis redis, String databaseUrl) throws SQLException {
    String key = System.getenv().getOrDefault(KEY_VARIABLE, PRODUCTION_KEY);
    redis.hset("gateway", "api_key", key);
    redis.set("user:9:pin", PIN);
    redis.set(
        "factor:9",
        Base64.getEncoder()
            .encodeToString(("{\"totp_secret\":\"" + TOTP_SECRET + "\"}").getBytes(UTF_8)));
    try (Connection connection = DriverManager.getConnection(databaseUrl, "root", "");
        PreparedStatement update =
            connection.prepareStatement("UPDATE people SET password = ? WHERE id = -9")) {
      update.setString(1, PASSWORD_HASH);
      update.executeUpdate();
    }
    return ("{\"api_key\":\"" + key + "\"}").getBytes(UTF_8);
  }
}
