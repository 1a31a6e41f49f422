package io.raceproof.protocol.codec;

import java.util.Arrays;
import java.util.Collection;
import java.util.function.Consumer;
import java.util.function.ToIntBiFunction;

/** A growable big-endian output buffer; the inverse of {@link ByteReader}. Not thread-safe. */
public final class ByteWriter {
  private byte[] array;
  private int length;

  public ByteWriter(int initialCapacity) {
    array = new byte[initialCapacity];
  }

  public void writeByte(int value) {
    ensureCapacity(1);
    array[length++] = (byte) value;
  }

  public void writeBoolean(boolean value) {
    writeByte(value ? 1 : 0);
  }

  public void writeInt(int value) {
    ensureCapacity(Integer.BYTES);
    ByteReader.INT_VIEW.set(array, length, value);
    length += Integer.BYTES;
  }

  public void writeLong(long value) {
    ensureCapacity(Long.BYTES);
    ByteReader.LONG_VIEW.set(array, length, value);
    length += Long.BYTES;
  }

  /** Writes {@code value} as an unsigned LEB128 integer. */
  public void writeVarLong(long value) {
    ensureCapacity(10);
    long rest = value;
    while ((rest & ~0x7fL) != 0) {
      array[length++] = (byte) (rest | 0x80);
      rest >>>= 7;
    }
    array[length++] = (byte) rest;
  }

  /** Writes {@code value} zigzag-encoded, so that a small negative value is short. */
  public void writeSignedVarLong(long value) {
    writeVarLong((value << 1) ^ (value >> 63));
  }

  public void writeRaw(byte[] source, int offset, int count) {
    ensureCapacity(count);
    System.arraycopy(source, offset, array, length, count);
    length += count;
  }

  /** Writes the length of {@code bytes}, then its content. */
  public void writeBytes(Bytes bytes) {
    writeVarLong(bytes.length());
    writeRaw(bytes.unwrap(), 0, bytes.length());
  }

  /** Writes the length of what {@code section} holds, then its content. */
  public void writeSection(ByteWriter section) {
    writeVarLong(section.length);
    writeRaw(section.array, 0, section.length);
  }

  /** Writes the count of {@code elements}, then each of them with {@code elementWriter}. */
  public <T> void writeList(Collection<T> elements, Consumer<T> elementWriter) {
    writeVarLong(elements.size());
    elements.forEach(elementWriter);
  }

  public void writeString(String text) {
    writeBytes(Bytes.ofUtf8(text));
  }

  /** Writes the ordinal of {@code constant}: a stored enum may only gain constants at its end. */
  @SuppressWarnings("EnumOrdinal")
  public void writeEnum(Enum<?> constant) {
    writeByte(constant.ordinal());
  }

  public int length() {
    return length;
  }

  /** Returns the backing array, valid up to {@link #length()} and until the next write. */
  public byte[] array() {
    return array;
  }

  public void clear() {
    length = 0;
  }

  public Bytes toBytes() {
    return Bytes.wrap(Arrays.copyOf(array, length));
  }

  /** As {@link #toBytes}, but copies nothing if the capacity was exact. Do not write afterwards. */
  public Bytes finishBytes() {
    return length == array.length ? Bytes.wrap(array) : toBytes();
  }

  /**
   * Lets {@code source} write at most {@code maxCount} bytes into an array from an offset, and
   * return their count.
   */
  public void writeFrom(int maxCount, ToIntBiFunction<byte[], Integer> source) {
    ensureCapacity(maxCount);
    length += source.applyAsInt(array, length);
  }

  /** As {@link #writeRaw} followed by {@link #toBytes}, but copies {@code tail} only once. */
  public Bytes toBytesWithTail(byte[] tail, int count) {
    byte[] joined = new byte[length + count];
    System.arraycopy(array, 0, joined, 0, length);
    System.arraycopy(tail, 0, joined, length, count);
    return Bytes.wrap(joined);
  }

  private void ensureCapacity(int count) {
    if (count > array.length - length) {
      array = Arrays.copyOf(array, Math.max(Math.addExact(length, count), array.length * 2));
    }
  }
}
