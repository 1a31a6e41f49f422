package io.raceproof.agent.hook.mongodb;

import java.lang.reflect.Field;
import java.util.List;
import java.util.Optional;
import org.bson.ByteBuf;
import org.bson.io.OutputBuffer;

/**
 * Copies a command without duplicating its buffers. In some versions of the driver a duplicate
 * retains Netty's buffer, which {@code toByteArray} never releases, and in others it must not be
 * released.
 */
final class CommandBuffers {
  private static final ClassValue<Optional<Field>> BUFFER_LISTS =
      new ClassValue<>() {
        @Override
        protected Optional<Field> computeValue(Class<?> type) {
          try {
            return Optional.of(type.getDeclaredField("bufferList")).filter(Field::trySetAccessible);
          } catch (NoSuchFieldException otherImplementation) {
            return Optional.empty();
          }
        }
      };

  private CommandBuffers() {}

  static byte[] copyBytes(OutputBuffer output) {
    Optional<Field> bufferList = BUFFER_LISTS.get(output.getClass());
    if (bufferList.isEmpty()) {
      return output.toByteArray();
    }
    byte[] bytes = new byte[output.getSize()];
    int offset = 0;
    try {
      for (Object element : (List<?>) bufferList.get().get(output)) {
        ByteBuf buffer = (ByteBuf) element;
        buffer.get(0, bytes, offset, buffer.position());
        offset += buffer.position();
      }
    } catch (IllegalAccessException unexpected) {
      throw new IllegalStateException(unexpected);
    }
    return bytes;
  }
}
