package io.raceproof.agent.hook.lettuce;

import io.lettuce.core.codec.ByteArrayCodec;
import io.lettuce.core.codec.StringCodec;
import io.lettuce.core.protocol.CommandArgs;
import io.lettuce.core.protocol.CommandWrapper;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.buffer.UnpooledHeapByteBuf;
import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.hook.redis.RedisSizes;
import io.raceproof.agent.memory.MemoryAccount;
import io.raceproof.agent.util.WeakIdentityMap;
import io.raceproof.agent.weave.HostException;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.stores.redis.model.RedisCommand;
import io.raceproof.stores.redis.model.Resp;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Converts Lettuce's commands to Raceproof's, independently of the connection's codec. An
 * application's codec may consume its argument or have state, so it runs once for each write:
 * Lettuce sends the encoding that the conversion has produced. Thread-safe.
 */
final class LettuceCommands {
  private static final VarHandle CODEC;

  /** Lettuce takes a temporary buffer for each argument, which the default one makes natively. */
  private static final UnpooledByteBufAllocator HEAP_ALLOCATOR =
      new UnpooledByteBufAllocator(false);

  /** The commands that change a connection's state or block it, which must always be seen. */
  private static final Pattern SESSION_COMMANDS =
      Pattern.compile(
          "SELECT|HELLO|AUTH|RESET|MULTI|EXEC|DISCARD|(UN)?WATCH|SCRIPT|CLIENT|B[LRZ].*|XREAD.*");

  /** By innermost command, until Lettuce encodes it. */
  private static final WeakIdentityMap<Object, Encoding> ENCODINGS = new WeakIdentityMap<>();

  /** The bytes that were encoded before the end, or before the codec's {@code failure}. */
  private record Encoding(ByteBuf bytes, @Nullable Throwable failure, MemoryAccount account) {}

  static {
    try {
      CODEC =
          MethodHandles.privateLookupIn(CommandArgs.class, MethodHandles.lookup())
              .findVarHandle(CommandArgs.class, "codec", io.lettuce.core.codec.RedisCodec.class);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("unsupported Lettuce version: " + e.getMessage(), e);
    }
  }

  private LettuceCommands() {}

  /**
   * Returns null if {@code command} exceeds {@link RedisSizes#MAX_BYTES} or the budget, or cannot
   * be encoded.
   */
  static @Nullable RedisCommand convertCommand(
      io.lettuce.core.protocol.RedisCommand<?, ?, ?> command) {
    var innermost = CommandWrapper.unwrap(command);
    Encoding encoding =
        hasPureCodec(command)
            ? encodeCommand(command, RedisSizes.MAX_BYTES)
            : holdEncoding(innermost);
    return encoding == null
            || encoding.failure != null
            || encoding.bytes.readableBytes() > RedisSizes.MAX_BYTES
        ? null
        : RedisCommand.fromValue(
            Resp.decodeValue(Bytes.wrap(ByteBufUtil.getBytes(encoding.bytes))));
  }

  /**
   * Returns null while recording is paused, as it is once the encodings have used up the budget.
   * Lettuce then runs the codec itself.
   */
  private static @Nullable Encoding holdEncoding(
      io.lettuce.core.protocol.RedisCommand<?, ?, ?> command) {
    Encoding encoding = ENCODINGS.get(command);
    if (encoding == null
        && (AgentRuntime.getBackend().isEnabled()
            || SESSION_COMMANDS.matcher(command.getType().toString()).matches())) {
      encoding = encodeCommand(command, Integer.MAX_VALUE);
      ENCODINGS.put(command, encoding);
      if (!encoding.account.tryReserveBytes(encoding.bytes.capacity())) {
        AgentRuntime.getBackend().pauseRecording();
      }
    }
    return encoding;
  }

  /** Repeats the outcome of the conversion's encoding of {@code command}, if there was one. */
  static boolean tryWriteEncoding(Object command, ByteBuf output) {
    Encoding encoding = ENCODINGS.remove(command);
    if (encoding == null) {
      return false;
    }
    encoding.account.releaseAllBytes();
    try {
      output.writeBytes(encoding.bytes);
    } catch (RuntimeException | Error failure) {
      throw new HostException(failure);
    }
    if (encoding.failure != null) {
      throw new HostException(encoding.failure);
    }
    return true;
  }

  private static boolean hasPureCodec(io.lettuce.core.protocol.RedisCommand<?, ?, ?> command) {
    CommandArgs<?, ?> arguments = command.getArgs();
    Class<?> codec = arguments == null ? StringCodec.class : CODEC.get(arguments).getClass();
    return codec == StringCodec.class || codec == ByteArrayCodec.class;
  }

  /** The buffer wraps an array, which needs no release. */
  private static Encoding encodeCommand(
      io.lettuce.core.protocol.RedisCommand<?, ?, ?> command, int maxBytes) {
    ByteBuf buffer = new UnpooledHeapByteBuf(HEAP_ALLOCATOR, 128, maxBytes);
    try {
      command.encode(buffer);
      return new Encoding(buffer, null, new MemoryAccount());
    } catch (RuntimeException | Error failure) {
      return new Encoding(buffer, failure, new MemoryAccount());
    }
  }
}
