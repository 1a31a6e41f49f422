package io.raceproof.stores.redis.model;

import io.raceproof.protocol.codec.Bytes;

/** Redis Cluster's mapping of keys to slots: the CRC16 of the key or of its hash tag. */
public final class HashSlots {
  public static final int SLOT_COUNT = 16_384;

  private static final int CRC_POLYNOMIAL = 0x1021;

  private HashSlots() {}

  public static int computeSlot(Bytes key) {
    byte[] bytes = key.unwrap();
    int start = findByte(bytes, '{', 0) + 1;
    int end = findByte(bytes, '}', start);
    boolean tagged = start < end && end < bytes.length;
    int crc = 0;
    for (int index = tagged ? start : 0; index < (tagged ? end : bytes.length); index++) {
      crc ^= Byte.toUnsignedInt(bytes[index]) << Byte.SIZE;
      for (int bit = 0; bit < Byte.SIZE; bit++) {
        crc = (crc & 0x8000) == 0 ? crc << 1 : (crc << 1) ^ CRC_POLYNOMIAL;
      }
    }
    return crc & (SLOT_COUNT - 1);
  }

  /** Returns at least the length of {@code bytes} if {@code value} is absent. */
  private static int findByte(byte[] bytes, char value, int startIndex) {
    int index = startIndex;
    while (index < bytes.length && bytes[index] != value) {
      index++;
    }
    return index;
  }
}
