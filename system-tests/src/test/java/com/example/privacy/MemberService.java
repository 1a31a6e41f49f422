package com.example.privacy;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.math.BigInteger;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Base64;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import redis.clients.jedis.Jedis;

/**
 * Lost updates on keys and rows that personal data identifies. Each handler validates or normalizes
 * its input first. The arguments are this service's port, the port of Redis and a JDBC URL.
 */
public record MemberService(int redisPort, String databaseUrl) {
  public static final String SCHEMA =
      "CREATE TABLE accounts (iban varchar(34) PRIMARY KEY, holder text, pin_code text, remark text,"
          + " document bytea, balance bigint);"
          + " CREATE TABLE people (id int PRIMARY KEY, password text, last_name text, balance bigint);"
          + " CREATE TABLE settings (name text, value text)";

  private static final long RACE_WINDOW_MILLIS = 100;

  public static void main(String[] arguments) throws IOException {
    MemberService service = new MemberService(Integer.parseInt(arguments[1]), arguments[2]);
    ExecutorService threads = Executors.newCachedThreadPool();
    var unusedFirst = threads.submit(service::consumeMessages);
    var unusedSecond = threads.submit(service::consumeMessages);
    HttpServer server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), Integer.parseInt(arguments[0])),
            0);
    server.createContext("/", service::handleExchange);
    server.setExecutor(threads);
    server.start();
  }

  public static boolean passesLuhn(String digits) {
    int sum = 0;
    for (int index = 0; index < digits.length(); index++) {
      int digit = digits.charAt(index) - '0';
      sum += index % 2 == 0 ? digit * 2 % 10 + digit / 5 : digit;
    }
    return sum % 10 == 0;
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    try (exchange;
        Jedis redis = new Jedis("127.0.0.1", redisPort)) {
      byte[] document = exchange.getRequestBody().readAllBytes();
      String[] path = exchange.getRequestURI().getPath().split("/", -1);
      String rawQuery = exchange.getRequestURI().getRawQuery();
      Map<String, String> query = parseForm(rawQuery);
      requireValid(
          query.get("plan").equals("PREMIUM")
              && passesLuhn(query.get("source").replaceAll("\\D", "")));
      String phone = query.get("contact").replaceAll("\\D", "");
      switch (path[1]) {
        case "enroll" -> {
          redis.set("code:" + phone, query.get("pin"));
          redis.set(("profile:" + phone).getBytes(UTF_8), document);
          insertAccount(query, document);
        }
        case "wallet" -> addAmount(redis, "wallet:" + path[2].toLowerCase(Locale.ROOT));
        case "invites" -> addAmount(redis, "referral:" + path[2]);
        case "credit" -> {
          requireValid(query.get("pin").equals(redis.get("code:" + phone)));
          document = redis.get(("profile:" + phone).getBytes(UTF_8));
          addAmount(redis, "credit:" + phone);
        }
        case "echo" -> redis.rpush("audit".getBytes(UTF_8), document);
        case "sample" ->
            SampleHandlers.executeSample(Integer.parseInt(path[2]), redis, databaseUrl);
        case "quota" -> {
          requireValid(!redis.hgetAll("documents".getBytes(UTF_8)).isEmpty());
          addAmount(redis, "quota:" + exchange.getRequestHeaders().getFirst("X-Api-Key"));
        }
        case "basket" ->
            addAmount(
                redis,
                "basket:" + parseForm(exchange.getRequestHeaders().getFirst("Cookie")).get("SID"));
        case "benefit" -> {
          addAmount(redis, "benefit:" + query.get("applicant.ssn").replace("-", ""));
          document = SecretWriter.storeSecrets(redis, databaseUrl);
        }
        case "deposit" -> depositAmount(query.get("to"));
        default ->
            redis.rpush(
                "rewards",
                rawQuery
                    + "&document="
                    + Base64.getUrlEncoder().withoutPadding().encodeToString(document));
      }
      exchange.sendResponseHeaders(200, document.length);
      exchange.getResponseBody().write(document);
    } catch (SQLException | InterruptedException e) {
      throw new IOException(e);
    }
  }

  private Void consumeMessages() throws InterruptedException {
    try (Jedis redis = new Jedis("127.0.0.1", redisPort)) {
      while (true) {
        Map<String, String> message = parseForm(redis.blpop(0, "rewards").get(1));
        addAmount(redis, "points:" + message.get("member").toLowerCase(Locale.ROOT));
      }
    }
  }

  private static void addAmount(Jedis redis, String key) throws InterruptedException {
    long balance = Long.parseLong(Objects.requireNonNullElse(redis.get(key), "0"));
    Thread.sleep(RACE_WINDOW_MILLIS);
    redis.set(key, Long.toString(balance + 250));
  }

  private void insertAccount(Map<String, String> query, byte[] document) throws SQLException {
    try (Connection connection = DriverManager.getConnection(databaseUrl, "root", "");
        PreparedStatement insert =
            connection.prepareStatement(
                "INSERT INTO accounts VALUES ('%s', '%s', '%s', ?, ?, 1000)"
                    .formatted(query.get("to"), query.get("member"), query.get("pin")))) {
      insert.setString(1, query.get("remark"));
      insert.setBytes(2, document);
      insert.executeUpdate();
    }
  }

  private void depositAmount(String iban) throws SQLException, InterruptedException {
    BigInteger rearranged = new BigInteger(iban.substring(4) + "1314" + iban.substring(2, 4));
    requireValid(rearranged.mod(BigInteger.valueOf(97)).intValue() == 1);
    String condition = " WHERE iban = '" + iban + "'";
    try (Connection connection = DriverManager.getConnection(databaseUrl, "root", "");
        Statement statement = connection.createStatement()) {
      long balance;
      try (ResultSet row = statement.executeQuery("SELECT * FROM accounts" + condition)) {
        requireValid(row.next());
        balance = row.getLong("balance");
      }
      Thread.sleep(RACE_WINDOW_MILLIS);
      statement.executeUpdate("UPDATE accounts SET balance = " + (balance + 250) + condition);
    }
  }

  private static Map<String, String> parseForm(String form) {
    return Stream.of(form.split("&", -1))
        .map(pair -> pair.split("=", 2))
        .collect(Collectors.toMap(pair -> pair[0], pair -> URLDecoder.decode(pair[1], UTF_8)));
  }

  private static void requireValid(boolean valid) {
    if (!valid) {
      throw new IllegalArgumentException("the request is invalid");
    }
  }
}
