package io.raceproof.redaction.mongodb;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The recently used cursors whose queries redaction could inspect, each with the sensitive name
 * that its filter gives to the results, or an empty text. Thread-safe.
 */
public final class CursorLabels {
  private static final int MAX_CURSOR_COUNT = 1024;
  private static final int MAX_LABEL_LENGTH = 128;

  private final Map<Long, String> labels = new LinkedHashMap<>(16, 0.75f, true);

  synchronized void addCursor(long cursorId, String label) {
    if (label.length() <= MAX_LABEL_LENGTH) {
      labels.put(cursorId, label);
    }
    if (labels.size() > MAX_CURSOR_COUNT) {
      labels.remove(labels.keySet().iterator().next());
    }
  }

  synchronized @Nullable String findLabel(long cursorId) {
    return labels.get(cursorId);
  }
}
