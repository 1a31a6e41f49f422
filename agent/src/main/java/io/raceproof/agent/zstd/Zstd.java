package io.raceproof.agent.zstd;

import io.raceproof.agent.util.AgentLog;
import java.io.IOException;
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
 * where it cannot clash with the application's copy. Thread-safe.
 */
public final class Zstd {
  private static final int FRAME_MAGIC = 0xFD2FB528;
  private static final byte SINGLE_SEGMENT_WITH_INT_SIZE = (byte) 0xA0;
  private static final int MAX_BLOCK_BYTES = 128 << 10;
  private static final int MIN_COMPRESSED_BYTES = 64;

  private static boolean loadAttempted;
  private static @Nullable Method compressMethod;

  private Zstd() {}

  /**
   * Loads on first use, which the empty batches of an idle service are not, and again after a full
   * heap.
   */
  private static synchronized @Nullable Method getCompressMethod() {
    if (!loadAttempted) {
      compressMethod = loadLibrary();
      loadAttempted = true;
    }
    return compressMethod;
  }

  public static byte[] compress(byte[] content, int level) {
    try {
      Method compress = content.length < MIN_COMPRESSED_BYTES ? null : getCompressMethod();
      return compress == null
          ? createRawFrame(content)
          : (byte[]) compress.invoke(null, content, level);
    } catch (ReflectiveOperationException failure) {
      return createRawFrame(content);
    }
  }

  /** Returns a valid frame of uncompressed blocks (RFC 8878, section 3.1.1). */
  static byte[] createRawFrame(byte[] content) {
    int blockCount = Math.max(1, (content.length + MAX_BLOCK_BYTES - 1) / MAX_BLOCK_BYTES);
    ByteBuffer frame =
        ByteBuffer.allocate(9 + 3 * blockCount + content.length).order(ByteOrder.LITTLE_ENDIAN);
    frame.putInt(FRAME_MAGIC).put(SINGLE_SEGMENT_WITH_INT_SIZE).putInt(content.length);
    for (int index = 0; index < blockCount; index++) {
      int offset = index * MAX_BLOCK_BYTES;
      int length = Math.min(MAX_BLOCK_BYTES, content.length - offset);
      int header = (length << 3) | (index == blockCount - 1 ? 1 : 0);
      frame.putShort((short) header).put((byte) (header >> 16)).put(content, offset, length);
    }
    return frame.array();
  }

  @SuppressWarnings("BanClassLoader") // The jar comes from the agent's own jar.
  private static @Nullable Method loadLibrary() {
    try (InputStream nestedJar =
        ClassLoader.getSystemResourceAsStream("io/raceproof/agent/zstd/zstd-jni.jar")) {
      Path jarFile = Files.createTempFile("raceproof-zstd", ".jar");
      try {
        try (OutputStream output = Files.newOutputStream(jarFile)) {
          nestedJar.transferTo(output);
        }
        ClassLoader loader = new URLClassLoader(new URL[] {jarFile.toUri().toURL()}, null);
        // Joined at run time, or the build would relocate this name too.
        String className = String.join(".", "com", "github", "luben", "zstd", "Zstd");
        Method compress =
            loader.loadClass(className).getMethod("compress", byte[].class, int.class);
        compress.invoke(null, new byte[1], 1);
        return compress;
      } finally {
        jarFile.toFile().delete();
      }
    } catch (IOException | ReflectiveOperationException | RuntimeException | LinkageError failure) {
      AgentLog.logWarning(
          "sending uncompressed batches: cannot load zstd from java.io.tmpdir: " + failure);
      return null;
    }
  }
}
