package com.example.redis;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;

/** One connection through any client library. A command is a line of words. */
interface StoreClient {
  /** Returns the reply's scalar values. */
  List<String> executeCommand(String line);

  List<String> executePipeline(String... lines);

  void executeTransaction(String... lines);

  static List<String> flattenReply(Object reply) {
    if (reply instanceof List<?> list) {
      return list.stream().flatMap(element -> flattenReply(element).stream()).toList();
    }
    return reply == null
        ? List.of()
        : List.of(
            reply instanceof byte[] bytes
                ? new String(bytes, StandardCharsets.UTF_8)
                : reply.toString());
  }

  static String getName(String line) {
    return line.split(" ", 2)[0];
  }

  static String[] getArguments(String line) {
    return Arrays.stream(line.split(" ")).skip(1).toArray(String[]::new);
  }
}
