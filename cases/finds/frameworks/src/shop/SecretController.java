package shop;

import java.io.*;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.*;
import org.springframework.cache.CacheManager;
import org.springframework.context.annotation.Profile;
import org.springframework.data.annotation.Id;
import org.springframework.data.redis.connection.RedisConnectionFactory;
import org.springframework.data.redis.core.*;
import org.springframework.data.redis.core.index.Indexed;
import org.springframework.data.redis.core.mapping.RedisMappingContext;
import org.springframework.data.redis.serializer.*;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.web.bind.annotation.*;

/**
 * Stores one secret in each form. A secret is derived from the form's name, so that no request
 * carries it.
 */
@RestController
@Profile("secrets")
public class SecretController {
  @RedisHash("logins")
  public static class Login {
    @Id public String id;
    @Indexed public String accessToken;
  }

  @RedisHash("RefreshToken")
  public static class RefreshToken {
    @Id public String token;
    public long userId = 7;
  }

  public static class Account implements Serializable {
    public String name = "ann";
    public String password;
    public Map<String, Object> settings;
    public char[] secret;
  }

  public record Credentials(String user, String password) implements Serializable {}

  private final JdbcTemplate jdbc;
  private final StringRedisTemplate redis;
  private final RedisConnectionFactory connections;
  private final CacheManager caches;

  SecretController(
      JdbcTemplate jdbc,
      StringRedisTemplate redis,
      RedisConnectionFactory connections,
      CacheManager caches) {
    this.jdbc = jdbc;
    this.redis = redis;
    this.connections = connections;
    this.caches = caches;
  }

  static String deriveSecret(String form) throws Exception {
    var digest =
        HexFormat.of()
            .formatHex(
                MessageDigest.getInstance("SHA-256").digest(form.getBytes(StandardCharsets.UTF_8)));
    var secret = new StringBuilder();
    for (int index = 0; index < 24; index++)
      secret.append(
          index % 3 == 0
              ? (char) ('G' + Character.digit(digest.charAt(index), 16))
              : digest.charAt(index));
    return secret.toString();
  }

  private RedisTemplate<Object, Object> createTemplate(RedisSerializer<?> serializer) {
    var template = new RedisTemplate<Object, Object>();
    template.setConnectionFactory(connections);
    if (serializer != null) template.setDefaultSerializer(serializer);
    template.afterPropertiesSet();
    return template;
  }

  private RedisKeyValueTemplate createRepository() {
    var context = new RedisMappingContext();
    var adapter = new RedisKeyValueAdapter(createTemplate(null), context);
    return new RedisKeyValueTemplate(adapter, context);
  }

  @PostMapping("/forms/{index}")
  public Object storeSecret(@PathVariable int index) throws Exception {
    String form = System.getenv("FORMS").split(",")[index];
    String secret = deriveSecret(form);
    var account = new Account();
    switch (form) {
      case "unnamed" -> redis.opsForValue().set("notes:7", secret);
      case "named" -> redis.opsForValue().set("user:7:password", secret);
      case "cache-key" -> caches.getCache("apiKeys").put(secret, 7L);
      case "cache-key-read" -> caches.getCache("apiKey").get(secret);
      case "single-colon-key" -> redis.opsForValue().get("apiKey:" + secret);
      case "cache-value" -> caches.getCache("accessToken").put("merchant7", secret);
      case "cache-values" -> caches.getCache("accessTokens").put(7, secret);
      case "cache-simple-key" ->
          caches
              .getCache("accessToken")
              .put(org.springframework.cache.interceptor.SimpleKey.EMPTY, secret);
      case "cache-record" -> caches.getCache("users").put(7, new Credentials("ann", secret));
      case "cache-map" ->
          caches.getCache("users").put(8, new HashMap<>(Map.of("password", secret)));
      case "cache-immutable-map" -> caches.getCache("users").put(9, Map.of("password", secret));
      case "cache-chars" -> {
        account.secret = secret.toCharArray();
        caches.getCache("users").put(10, account);
      }
      case "serialized-key" -> createTemplate(null).opsForValue().set("user:8:password", secret);
      case "serialized-field" ->
          createTemplate(null).opsForHash().put("user:9", "password", secret);
      case "serialized-token-key" ->
          createTemplate(null).opsForValue().get("access_token:" + secret);
      case "json-field" ->
          createTemplate(new GenericJackson2JsonRedisSerializer())
              .opsForHash()
              .put("user:10", "password", secret);
      case "json-key" ->
          createTemplate(new GenericJackson2JsonRedisSerializer())
              .opsForValue()
              .set("user:11:password", secret);
      case "session-attribute" -> {
        var template = createTemplate(null);
        template.setKeySerializer(RedisSerializer.string());
        template.setHashKeySerializer(RedisSerializer.string());
        template.opsForHash().put("spring:session:sessions:7", "sessionAttr:accessToken", secret);
      }
      case "indexed-hash" -> {
        var login = new Login();
        login.id = "7";
        login.accessToken = secret;
        createRepository().insert(login);
      }
      case "token-hash" -> {
        var token = new RefreshToken();
        token.token = secret;
        createRepository().insert(token);
      }
      case "token-value-column" ->
          jdbc.update("update users set access_token_value = ? where id = 7", secret);
      case "failing-row" -> {
        jdbc.update("insert into users(id, password) values (20, ?)", secret);
      }
      case "failing-update" -> {
        try {
          jdbc.update("update users set age = -1 where id = 8");
        } catch (RuntimeException exception) {
          return Map.of("status", "invalid");
        }
      }
      case "error-response" -> {
        try {
          jdbc.update("update users set age = -1 where id = 9");
        } catch (RuntimeException exception) {
          return Map.of("error", exception.getMessage());
        }
      }
      case "to-string" ->
          jdbc.update(
              "update users set note = ? where id = 7", new Credentials("ann", secret).toString());
      case "map-to-string" ->
          jdbc.update(
              "update users set note = ? where id = 7", Map.of("password", secret).toString());
      case "jsonb" ->
          jdbc.update(
              "update users set document = ?::jsonb where id = 7",
              "{\"password\":\"" + secret + "\"}");
      case "jsonb-build" ->
          jdbc.update(
              "update users set document = document || jsonb_build_object('password', ?::text) where id = 7",
              secret);
      case "array" ->
          jdbc.update("update users set api_keys = ? where id = 7", (Object) new String[] {secret});
      case "unnest" ->
          jdbc.update(
              "insert into users(id, password) select * from unnest(?::bigint[], ?::text[])",
              new long[] {31},
              new String[] {secret});
      case "crypt" ->
          jdbc.queryForList("select id from users where password = md5(? || name)", secret);
      case "crypt-result" ->
          jdbc.queryForList("select (password = md5(?)) as ok from users where id = 7", secret);
      case "tuple" ->
          jdbc.queryForList(
              "select id from users where (name, password) in ((?, ?))", "ann", secret);
      case "hibernate-select" ->
          jdbc.queryForList("select u1_0.password as col_0_0_ from users u1_0 where u1_0.id = 10");
      case "json-agg" -> jdbc.queryForList("select json_agg(password) from users where id = 11");
      case "case-update" ->
          jdbc.update(
              "update users set password = case id when 7 then ? else password end where id in (7)",
              secret);
      case "upsert" ->
          jdbc.update(
              "insert into users(id, name) values (7, 'ann') on conflict (id) do update set password = ?",
              secret);
      case "merge" ->
          jdbc.update(
              "merge into users t using (select cast(? as bigint) c1, cast(? as text) c2) s on t.id = s.c1 when matched then update set password = s.c2 when not matched then insert (id, password) values (s.c1, s.c2)",
              7,
              secret);
      case "reader" ->
          jdbc.update(
              "update users set password = ? where id = 7",
              statement ->
                  statement.setCharacterStream(1, new StringReader(secret), secret.length()));
      case "bytea" ->
          jdbc.update("update users set private_key = ? where id = 7", (Object) secret.getBytes());
      case "set-config" -> jdbc.queryForList("select set_config('app.api_key', ?, true)", secret);
      case "pgp-key" ->
          jdbc.update(
              "update users set private_key = pgp_sym_encrypt('x', ?) where id = 7", secret);
      case "pgp-decrypt" ->
          jdbc.queryForList(
              "select pgp_sym_decrypt(private_key, ?) from users where id = 12", secret);
      case "pgp-note" ->
          jdbc.queryForList(
              "select pgp_sym_decrypt(note::bytea, ?) from users where id = 12", secret);
      case "rejected-value" -> {
        var error = new LinkedHashMap<String, String>();
        error.put("field", "password");
        error.put("rejectedValue", secret);
        return Map.of("errors", List.of(error));
      }
      case "graphql" -> {
        return Map.of(
            "query", "mutation { login(user: \"ann\", password: \"" + secret + "\") { id } }");
      }
      case "properties" ->
          jdbc.update(
              "update users set note = ? where id = 7", "host=db\npassword=" + secret + "\n");
      case "yaml" ->
          jdbc.update(
              "update users set note = ? where id = 7", "host: db\npassword: " + secret + "\n");
      default -> throw new IllegalArgumentException("unknown form " + form);
    }
    return Map.of("status", "stored");
  }
}
