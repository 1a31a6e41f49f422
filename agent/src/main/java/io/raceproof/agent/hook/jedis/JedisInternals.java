package io.raceproof.agent.hook.jedis;

import io.raceproof.agent.hook.redis.ProbeConnector;
import io.raceproof.agent.hook.redis.RedisSizes;
import io.raceproof.agent.util.Reflection;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.stores.redis.model.RedisValue;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Field;
import java.math.BigDecimal;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.Connection;
import redis.clients.jedis.util.RedisInputStream;
import redis.clients.jedis.util.RedisOutputStream;

/** Jedis's non-public members and reply types. A version that lacks one turns the hook off. */
final class JedisInternals {
  static final boolean HAS_COMMAND_ARGUMENTS =
      Connection.class.getResource("CommandArguments.class") != null;
  static final VarHandle SOCKET;
  static final VarHandle INPUT_STREAM;
  static final VarHandle OUTPUT_STREAM;

  static {
    try {
      MethodHandles.Lookup lookup =
          MethodHandles.privateLookupIn(Connection.class, MethodHandles.lookup());
      SOCKET = lookup.findVarHandle(Connection.class, "socket", Socket.class);
      INPUT_STREAM = lookup.findVarHandle(Connection.class, "inputStream", RedisInputStream.class);
      OUTPUT_STREAM =
          lookup.findVarHandle(Connection.class, "outputStream", RedisOutputStream.class);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("unsupported Jedis version: " + e.getMessage(), e);
    }
  }

  private JedisInternals() {}

  /** Returns a connector that uses the connection's socket factory, if this version has one. */
  static @Nullable ProbeConnector findConnector(Connection connection) {
    Object factory;
    try {
      Field field = Connection.class.getDeclaredField("socketFactory");
      field.setAccessible(true);
      factory = field.get(connection);
    } catch (ReflectiveOperationException absent) {
      return null;
    }
    return address -> {
      Socket socket = (Socket) Reflection.requireProperty(factory, "createSocket");
      // A factory follows failovers and DNS.
      if (socket instanceof SSLSocket && address.equals(socket.getRemoteSocketAddress())) {
        return socket;
      }
      socket.close();
      throw new IOException("the socket factory no longer connects to " + address + " with TLS");
    };
  }

  /** Converts a decoded reply, in which an error is an exception and a map is a list of entries. */
  static RedisValue convertReply(@Nullable Object reply) {
    if (reply == null) {
      return RedisValue.Nil.INSTANCE;
    } else if (reply instanceof byte[] bytes) {
      return new RedisValue.Text(Bytes.wrap(bytes));
    } else if (reply instanceof Long number) {
      return new RedisValue.Int(number);
    } else if (reply instanceof Boolean flag) {
      return new RedisValue.Int(flag ? 1 : 0);
    } else if (reply instanceof Throwable error) {
      return new RedisValue.ErrorReply(String.valueOf(error.getMessage()));
    } else if (reply instanceof List<?> list) {
      List<RedisValue> elements = new ArrayList<>(list.size());
      for (Object element : list) {
        if (element instanceof Map.Entry<?, ?> entry) {
          elements.add(convertReply(entry.getKey()));
          elements.add(convertReply(entry.getValue()));
        } else {
          elements.add(convertReply(element));
        }
      }
      return new RedisValue.Array(elements);
    }
    String text =
        reply instanceof Double number && Double.isFinite(number)
            ? BigDecimal.valueOf(number).stripTrailingZeros().toPlainString()
            : reply.toString();
    return new RedisValue.Text(Bytes.ofUtf8(text));
  }

  /** Estimates the memory of the result of {@link #convertReply}. */
  static long estimateBytes(@Nullable Object reply) {
    long total = RedisSizes.BYTES_PER_ELEMENT;
    if (reply instanceof byte[] bytes) {
      total += bytes.length;
    } else if (reply instanceof Map.Entry<?, ?> entry) {
      total = estimateBytes(entry.getKey()) + estimateBytes(entry.getValue());
    } else if (reply instanceof List<?> elements) {
      for (Object element : elements) {
        total += estimateBytes(element);
      }
    }
    return total;
  }
}
