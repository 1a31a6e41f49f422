package io.raceproof.agent.zstd;

import io.raceproof.agent.util.AgentLog;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for zstd-jni's class of this name, to which the build relocates the protocol's calls.
 * JNI classes cannot be renamed, so the real library is a nested jar in a private class loader,
 * where it cannot clash with the application's copy. Not thread-safe.
 */
public final class ZstdCompressCtx {
  private static final int FRAME_MAGIC = 0xFD2FB528;
  private static final byte SINGLE_SEGMENT_WITH_INT_SIZE = (byte) 0xA0;
  private static final int MAX_BLOCK_BYTES = 128 << 10;
  private static final int MIN_COMPRESSED_BYTES = 64;

  private static boolean loadAttempted;
  private static @Nullable Library library;

  private int level;
  private int hashBits;
  private @Nullable AutoCloseable context;

  private record Library(Class<?> contextType, Method compressMethod) {}

  public ZstdCompressCtx setLevel(int compressionLevel) {
    level = compressionLevel;
    return this;
  }

  public ZstdCompressCtx setHashLog(int tableBits) {
    hashBits = tableBits;
    return this;
  }

  /** Returns the length of the frame that it writes to {@code output}. */
  public int compressByteArray(
      byte[] output, int outputOffset, int capacity, byte[] content, int offset, int length) {
    Library loaded = length < MIN_COMPRESSED_BYTES ? null : getLibrary();
    if (loaded != null) {
      try {
        context = context == null ? createContext(loaded.contextType) : context;
        return (int)
            loaded.compressMethod.invoke(
                context, output, outputOffset, capacity, content, offset, length);
      } catch (ReflectiveOperationException expected) {
        // Without native memory, the frame stays uncompressed.
      }
    }
    return writeRawFrame(
        ByteBuffer.wrap(output, outputOffset, capacity).slice(), content, offset, length);
  }

  public void close() {
    try {
      if (context != null) {
        context.close();
      }
    } catch (Exception failure) {
      AgentLog.logWarning("cannot free a zstd context: " + failure);
    }
  }

  private AutoCloseable createContext(Class<?> type) throws ReflectiveOperationException {
    Object created = type.getConstructor().newInstance();
    type.getMethod("setLevel", int.class).invoke(created, level);
    type.getMethod("setHashLog", int.class).invoke(created, hashBits);
    return (AutoCloseable) created;
  }

  /**
   * Loads on first use, which the empty batches of an idle service are not, and again after a full
   * heap.
   */
  private static synchronized @Nullable Library getLibrary() {
    if (!loadAttempted) {
      library = loadLibrary();
      loadAttempted = true;
    }
    return library;
  }

  /** Writes uncompressed blocks (RFC 8878, section 3.1.1), and returns the frame's length. */
  static int writeRawFrame(ByteBuffer frame, byte[] content, int start, int contentLength) {
    int blockCount = Math.max(1, (contentLength + MAX_BLOCK_BYTES - 1) / MAX_BLOCK_BYTES);
    frame.order(ByteOrder.LITTLE_ENDIAN);
    frame.putInt(FRAME_MAGIC).put(SINGLE_SEGMENT_WITH_INT_SIZE).putInt(contentLength);
    for (int index = 0; index < blockCount; index++) {
      int offset = index * MAX_BLOCK_BYTES;
      int length = Math.min(MAX_BLOCK_BYTES, contentLength - offset);
      int header = (length << 3) | (index == blockCount - 1 ? 1 : 0);
      frame
          .putShort((short) header)
          .put((byte) (header >> 16))
          .put(content, start + offset, length);
    }
    return frame.position();
  }

  @SuppressWarnings("BanClassLoader") // The jar comes from the agent's own jar.
  private static @Nullable Library loadLibrary() {
    try (InputStream nestedJar =
        ClassLoader.getSystemResourceAsStream("io/raceproof/agent/zstd/zstd-jni.jar")) {
      Path jarFile = Files.createTempFile("raceproof-zstd", ".jar");
      try {
        try (OutputStream output = Files.newOutputStream(jarFile)) {
          nestedJar.transferTo(output);
        }
        ClassLoader loader = new URLClassLoader(new URL[] {jarFile.toUri().toURL()}, null);
        // Joined at run time, or the build would relocate this name too.
        String className = String.join(".", "com", "github", "luben", "zstd", "ZstdCompressCtx");
        Class<?> type = Class.forName(className, true, loader);
        // This loads the native library and the classes that a context needs from the jar.
        ((AutoCloseable) type.getConstructor().newInstance()).close();
        return new Library(
            type,
            type.getMethod(
                "compressByteArray",
                byte[].class,
                int.class,
                int.class,
                byte[].class,
                int.class,
                int.class));
      } finally {
        jarFile.toFile().delete();
      }
    } catch (Exception | LinkageError failure) {
      AgentLog.logWarning(
          "sending uncompressed batches: cannot load zstd from java.io.tmpdir: " + failure);
      return null;
    }
  }
}
