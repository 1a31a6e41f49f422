package com.woodvale.store;

import java.util.ArrayList;
import java.util.List;

/** A command name and its arguments. */
public record RedisCommand(String name, List<String> arguments) {
  public static RedisCommand of(String name, Object... arguments) {
    List<String> texts = new ArrayList<>(arguments.length);
    for (Object argument : arguments) {
      texts.add(argument.toString());
    }
    return new RedisCommand(name, texts);
  }
}
