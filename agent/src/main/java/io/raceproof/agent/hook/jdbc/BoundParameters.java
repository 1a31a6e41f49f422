package io.raceproof.agent.hook.jdbc;

import static io.raceproof.agent.hook.jdbc.ResultCapture.MAX_CHARACTER_COUNT;

import io.raceproof.agent.context.AgentRuntime;
import io.raceproof.agent.memory.MemoryAccount;
import io.raceproof.emitter.EventBuffer;
import io.raceproof.stores.sql.model.JdbcValues;
import io.raceproof.stores.sql.model.SqlValue;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The copies of a prepared statement's parameters, within the memory budget. A value is measured
 * before it is converted. Confined to the statement's thread.
 */
final class BoundParameters {
  /** A statement with so little is not charged, since the driver's own object is about as large. */
  private static final long UNCHARGED_BYTES = 4096;

  private static final long BYTES_PER_VALUE = 64;

  private final List<SqlValue> values = new ArrayList<>();
  private @Nullable MemoryAccount account;
  private long sizeBytes;

  List<SqlValue> getValues() {
    return values;
  }

  void setValue(int index, @Nullable Object value) {
    while (values.size() <= index) {
      values.add(SqlValue.UNKNOWN);
    }
    tryResize(sizeBytes - estimateBytes(values.set(index, SqlValue.UNKNOWN)));
    // The values so far make the command's event oversized, which declares the gap.
    if (sizeBytes > EventBuffer.MAX_EVENT_BYTES) {
      return;
    }
    SqlValue converted = convertValue(value);
    if (tryResize(sizeBytes + estimateBytes(converted))) {
      values.set(index, converted);
    } else {
      AgentRuntime.getBackend().pauseRecording();
    }
  }

  void clearValues() {
    values.clear();
    tryResize(0);
  }

  /** Returns false, with no effect, past the budget. Shrinking always succeeds. */
  private boolean tryResize(long newBytes) {
    long addedBytes = Math.max(newBytes, UNCHARGED_BYTES) - Math.max(sizeBytes, UNCHARGED_BYTES);
    if (addedBytes != 0) {
      account = account == null ? new MemoryAccount() : account;
      if (addedBytes < 0) {
        account.releaseBytes(-addedBytes);
      } else if (!account.tryReserveBytes(addedBytes)) {
        return false;
      }
    }
    sizeBytes = newBytes;
    return true;
  }

  private static long estimateBytes(SqlValue value) {
    return value.isKnown() ? BYTES_PER_VALUE + value.text().length() : 0;
  }

  private static SqlValue convertValue(@Nullable Object value) {
    try {
      if (value instanceof java.sql.Array array) {
        return measureEncoding(array) > MAX_CHARACTER_COUNT
            ? SqlValue.UNKNOWN
            : convertValue(array.getArray());
      }
      return measureValue(value) > MAX_CHARACTER_COUNT
          ? SqlValue.UNKNOWN
          : ResultCapture.limitSize(JdbcValues.convertParameter(value));
    } catch (SQLException | ReflectiveOperationException | RuntimeException unreadable) {
      return SqlValue.UNKNOWN;
    }
  }

  /** Returns a lower bound of the length of {@code value}'s text. It stops past the limit. */
  private static long measureValue(@Nullable Object value) {
    if (value instanceof String text) {
      return text.length();
    } else if (value instanceof BigDecimal number) {
      return Math.max(number.unscaledValue().bitLength() / 4, Math.abs((long) number.scale()));
    } else if (value instanceof BigInteger number) {
      return number.bitLength() / 4;
    } else if (value instanceof Object[] elements) {
      long length = elements.length;
      for (int index = 0; index < elements.length && length <= MAX_CHARACTER_COUNT; index++) {
        length += measureValue(elements[index]);
      }
      return length;
    }
    return value != null && value.getClass().isArray() ? Array.getLength(value) : 0;
  }

  /**
   * pgJDBC keeps an array encoded, and {@code getArray} decodes all of it. Returns a lower bound of
   * the length of its text, or 0 for another driver's array.
   */
  private static long measureEncoding(java.sql.Array array) throws ReflectiveOperationException {
    if (!array.getClass().getName().equals("org.postgresql.jdbc.PgArray")) {
      return 0;
    }
    // The binary form of a small number is several times as long as its text.
    return Math.max(measureField(array, "fieldString"), measureField(array, "fieldBytes") / 8);
  }

  private static long measureField(Object owner, String name) throws ReflectiveOperationException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return measureValue(field.get(owner));
  }
}
