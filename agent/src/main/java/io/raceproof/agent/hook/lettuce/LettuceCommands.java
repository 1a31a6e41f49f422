package io.raceproof.agent.hook.lettuce;

import io.lettuce.core.codec.ByteArrayCodec;
import io.lettuce.core.output.CommandOutput;
import io.lettuce.core.protocol.Command;
import io.lettuce.core.protocol.CommandArgs;
import io.lettuce.core.protocol.CommandType;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.raceproof.agent.hook.redis.RedisSizes;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.stores.redis.model.RedisCommand;
import io.raceproof.stores.redis.model.Resp;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Converts between Lettuce's commands and Raceproof's, independently of the connection's codec. */
final class LettuceCommands {
  private LettuceCommands() {}

  /** Returns null if {@code command} exceeds {@link RedisSizes#MAX_BYTES}. */
  static @Nullable RedisCommand convertCommand(
      io.lettuce.core.protocol.RedisCommand<?, ?, ?> command) {
    ByteBuf buffer = Unpooled.buffer(128, RedisSizes.MAX_BYTES);
    try {
      command.encode(buffer);
      return RedisCommand.fromValue(Resp.decodeValue(Bytes.wrap(ByteBufUtil.getBytes(buffer))));
    } catch (IndexOutOfBoundsException oversized) {
      return null;
    } finally {
      buffer.release();
    }
  }

  /** Returns a command whose reply only {@link PendingReplies} reads. */
  @SuppressWarnings("unchecked")
  static Command<Object, Object, ?> createCommand(RedisCommand command) {
    CommandArgs<byte[], byte[]> arguments = new CommandArgs<>(ByteArrayCodec.INSTANCE);
    command.arguments().forEach(argument -> arguments.add(argument.unwrap()));
    Command<?, ?, ?> created =
        new Command<>(CommandType.valueOf(command.name()), new DiscardingOutput(), arguments);
    return (Command<Object, Object, ?>) created;
  }

  private static final class DiscardingOutput extends CommandOutput<byte[], byte[], Boolean> {
    DiscardingOutput() {
      super(ByteArrayCodec.INSTANCE, true);
    }

    @Override
    public void set(@Nullable ByteBuffer bytes) {}

    @Override
    public void set(long integer) {}
  }
}
