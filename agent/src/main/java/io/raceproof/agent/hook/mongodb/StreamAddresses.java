package io.raceproof.agent.hook.mongodb;

import io.raceproof.agent.util.Reflection;
import java.lang.reflect.Field;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import org.jspecify.annotations.Nullable;

/**
 * Finds the address to which the driver has connected. Another look-up could wait without a bound,
 * and would bypass the client's own resolver.
 */
final class StreamAddresses {
  private StreamAddresses() {}

  /** Returns null for a stream that has neither a socket nor a Netty channel. */
  static @Nullable InetAddress findAddress(Object stream) {
    for (Field field : stream.getClass().getDeclaredFields()) {
      if (field.getName().equals("socket") && readField(field, stream) instanceof Socket socket) {
        return socket.getInetAddress();
      }
      Object channel =
          field.getType().getName().endsWith("netty.channel.Channel")
              ? readField(field, stream)
              : null;
      if (channel != null
          && Reflection.invokeGetter(channel, "remoteAddress")
              instanceof InetSocketAddress address) {
        return address.getAddress();
      }
    }
    return null;
  }

  private static @Nullable Object readField(Field field, Object stream) {
    try {
      return field.trySetAccessible() ? field.get(stream) : null;
    } catch (IllegalAccessException unexpected) {
      throw new IllegalStateException(unexpected);
    }
  }
}
