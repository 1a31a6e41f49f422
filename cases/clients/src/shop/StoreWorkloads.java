package shop;

import java.nio.file.*;
import java.sql.*;
import java.util.*;
import redis.clients.jedis.Jedis;

/**
 * Reads each command from input.txt, one field per line, so the HTTP request contains no secret.
 */
public final class StoreWorkloads {
  private static final Map<String, Connection> CONNECTIONS = new HashMap<>();

  public static String executeRedis(Map<String, String> parameters) throws Exception {
    List<String> lines = Files.readAllLines(Path.of("input.txt"));
    try (Jedis jedis = new Jedis("127.0.0.1", Integer.parseInt(lines.get(0)))) {
      jedis.sendCommand(
          () -> lines.get(1).getBytes(), lines.subList(2, lines.size()).toArray(String[]::new));
    }
    return "done";
  }

  public static String executeSql(Map<String, String> parameters) throws Exception {
    List<String> lines = Files.readAllLines(Path.of("input.txt"));
    if (!CONNECTIONS.containsKey(lines.get(0))) {
      CONNECTIONS.put(lines.get(0), DriverManager.getConnection(lines.get(0)));
    }
    try (PreparedStatement statement =
        CONNECTIONS.get(lines.get(0)).prepareStatement(lines.get(1))) {
      for (int index = 2; index < lines.size(); index++) {
        statement.setString(index - 1, lines.get(index));
      }
      statement.execute();
    }
    return "done";
  }
}
