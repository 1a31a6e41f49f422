package com.woodvale.store;

import com.woodvale.util.Address;
import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisURI;
import io.lettuce.core.api.StatefulRedisConnection;
import io.lettuce.core.codec.StringCodec;
import io.lettuce.core.output.CommandOutput;
import io.lettuce.core.protocol.CommandArgs;
import io.lettuce.core.protocol.CommandType;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A connection through Lettuce's synchronous or asynchronous API. */
final class LettuceConnection implements RedisConnection {
  private static final RedisClient CLIENT = RedisClient.create();
  private final StatefulRedisConnection<String, String> connection;
  private final boolean isAsync;

  LettuceConnection(Address address, boolean isAsync) {
    this.connection =
        CLIENT.connect(
            RedisURI.Builder.redis(address.host(), address.port()).withTimeout(TIMEOUT).build());
    this.isAsync = isAsync;
  }

  @Override
  public List<String> execute(RedisCommand command) {
    return isAsync
        ? dispatchAsync(command).join()
        : connection
            .sync()
            .dispatch(
                CommandType.valueOf(command.name()), new ScalarOutput(), buildArguments(command));
  }

  @Override
  public void executePipeline(List<RedisCommand> commands) {
    List<CompletableFuture<List<String>>> replies = new ArrayList<>();
    connection.setAutoFlushCommands(false);
    for (RedisCommand command : commands) {
      replies.add(dispatchAsync(command));
    }
    connection.flushCommands();
    connection.setAutoFlushCommands(true);
    replies.forEach(CompletableFuture::join);
  }

  @Override
  public boolean executeTransaction(List<RedisCommand> commands) {
    connection.sync().multi();
    for (RedisCommand command : commands) {
      var unused = dispatchAsync(command);
    }
    return !connection.sync().exec().wasDiscarded();
  }

  @Override
  public void close() {
    connection.close();
  }

  private CompletableFuture<List<String>> dispatchAsync(RedisCommand command) {
    return connection
        .async()
        .dispatch(CommandType.valueOf(command.name()), new ScalarOutput(), buildArguments(command))
        .toCompletableFuture();
  }

  private static CommandArgs<String, String> buildArguments(RedisCommand command) {
    return new CommandArgs<>(StringCodec.UTF8).addValues(command.arguments());
  }

  private static final class ScalarOutput extends CommandOutput<String, String, List<String>> {
    ScalarOutput() {
      super(StringCodec.UTF8, new ArrayList<>());
    }

    @Override
    public void set(@Nullable ByteBuffer bytes) {
      if (bytes != null) {
        output.add(codec.decodeValue(bytes));
      }
    }

    @Override
    public void set(double value) {
      output.add(Double.toString(value));
    }

    @Override
    public void set(long integer) {
      output.add(Long.toString(integer));
    }
  }
}
