package com.example.redis;

import io.lettuce.core.RedisClient;
import io.lettuce.core.api.StatefulRedisConnection;
import io.lettuce.core.codec.StringCodec;
import io.lettuce.core.output.CommandOutput;
import io.lettuce.core.protocol.CommandArgs;
import io.lettuce.core.protocol.CommandType;
import io.lettuce.core.protocol.ProtocolKeyword;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Sends single commands through the synchronous API, and the rest through the asynchronous one. */
final class LettuceStoreClient implements StoreClient {
  private final StatefulRedisConnection<String, String> connection;

  LettuceStoreClient(String uri) {
    connection = RedisClient.create(uri).connect();
  }

  @Override
  public List<String> executeCommand(String line) {
    return connection.sync().dispatch(getType(line), new ScalarOutput(), getArguments(line));
  }

  @Override
  public List<String> executePipeline(String... lines) {
    connection.setAutoFlushCommands(false);
    List<CompletableFuture<List<String>>> replies = dispatchCommands(lines);
    connection.flushCommands();
    connection.setAutoFlushCommands(true);
    return replies.stream().flatMap(reply -> reply.join().stream()).toList();
  }

  @Override
  public void executeTransaction(String... lines) {
    connection.sync().multi();
    var unused = dispatchCommands(lines);
    connection.sync().exec();
  }

  private List<CompletableFuture<List<String>>> dispatchCommands(String... lines) {
    return Arrays.stream(lines)
        .map(
            line ->
                connection
                    .async()
                    .dispatch(getType(line), new ScalarOutput(), getArguments(line))
                    .toCompletableFuture())
        .toList();
  }

  private static ProtocolKeyword getType(String line) {
    return line.startsWith("ACL")
        ? NewerCommandType.ACL
        : CommandType.valueOf(StoreClient.getName(line));
  }

  private static CommandArgs<String, String> getArguments(String line) {
    return new CommandArgs<>(StringCodec.UTF8).addValues(StoreClient.getArguments(line));
  }

  /** The commands that Lettuce 5 lacks. */
  private enum NewerCommandType implements ProtocolKeyword {
    ACL;

    @Override
    public byte[] getBytes() {
      return name().getBytes(StandardCharsets.UTF_8);
    }
  }

  private static final class ScalarOutput extends CommandOutput<String, String, List<String>> {
    ScalarOutput() {
      super(StringCodec.UTF8, new ArrayList<>());
    }

    @Override
    public void set(ByteBuffer bytes) {
      if (bytes != null) {
        output.add(codec.decodeValue(bytes));
      }
    }

    @Override
    public void set(long integer) {
      output.add(Long.toString(integer));
    }
  }
}
