package com.example.redis;

import io.lettuce.core.RedisClient;
import io.lettuce.core.codec.RedisCodec;
import io.lettuce.core.codec.StringCodec;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.atomic.AtomicInteger;

/** Stores values through a codec that counts its calls and copies nothing. Argument: the URI. */
public final class CodecApp implements RedisCodec<String, ByteBuffer> {
  public static final int LARGE_LENGTH = 4 << 20;

  private final AtomicInteger encodedCount = new AtomicInteger();

  private CodecApp() {}

  public static void main(String[] arguments) {
    CodecApp codec = new CodecApp();
    var commands = RedisClient.create(arguments[0]).connect(codec).sync();
    commands.set("small", StandardCharsets.UTF_8.encode("cart"));
    commands.set("large", ByteBuffer.allocate(LARGE_LENGTH));
    System.out.println("encoded " + codec.encodedCount);
    System.exit(0);
  }

  @Override
  public String decodeKey(ByteBuffer bytes) {
    return StringCodec.UTF8.decodeKey(bytes);
  }

  @Override
  public ByteBuffer decodeValue(ByteBuffer bytes) {
    return bytes;
  }

  @Override
  public ByteBuffer encodeKey(String key) {
    return StringCodec.UTF8.encodeKey(key);
  }

  @Override
  public ByteBuffer encodeValue(ByteBuffer value) {
    encodedCount.incrementAndGet();
    return value;
  }
}
