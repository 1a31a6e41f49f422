package com.example.privacy;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Arrays;
import redis.clients.jedis.Jedis;

/** Sends a {@link Sample} to a store, so that no request shows its value. */
final class SampleHandlers {
  private SampleHandlers() {}

  static void executeSample(int index, Jedis redis, String databaseUrl)
      throws IOException, SQLException {
    Sample sample = Sample.readSamples().get(index);
    if (sample.channel().equals("redis")) {
      String[] words = sample.text().split(" ", -1);
      redis.sendCommand(() -> words[0].getBytes(UTF_8), Arrays.copyOfRange(words, 1, words.length));
      return;
    }
    try (Connection connection = DriverManager.getConnection(databaseUrl, "root", "");
        PreparedStatement statement = connection.prepareStatement(sample.text())) {
      if (sample.text().contains("?")) {
        statement.setString(1, sample.value());
      }
      if (statement.execute()) {
        ResultSet rows = statement.getResultSet();
        while (rows.next()) {
          rows.getString(1);
        }
      }
    }
  }
}
