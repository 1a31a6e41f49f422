package io.raceproof.system;

import io.raceproof.protocol.batch.Batch;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.Event;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** Reads the events that collectors have stored, with no code of the collector. */
public final class LogSegments {
  /** The layout of a log record's header. */
  private static final int LENGTH_OFFSET = 8;

  private static final int BATCH_OFFSET = 20;

  private LogSegments() {}

  public static boolean isSegment(File file) {
    return file.getName().endsWith(".segment");
  }

  /** Returns the events of all segments under {@code directory}, which may be in use. */
  public static List<Event> readEvents(Path directory) throws IOException {
    List<Event> events = new ArrayList<>();
    for (File file : Objects.requireNonNullElse(directory.toFile().listFiles(), new File[0])) {
      try {
        events.addAll(
            isSegment(file)
                ? decodeEvents(Files.readAllBytes(file.toPath()))
                : readEvents(file.toPath()));
      } catch (NoSuchFileException deleted) {
        // The segment is past its retention.
      }
    }
    return events;
  }

  /** Skips a last record that is incomplete. */
  public static List<Event> decodeEvents(byte[] segment) {
    List<Event> events = new ArrayList<>();
    for (int start = 0; start + BATCH_OFFSET < segment.length; ) {
      int end = start + BATCH_OFFSET + ByteBuffer.wrap(segment).getInt(start + LENGTH_OFFSET);
      if (end <= segment.length) {
        events.addAll(
            Batch.decode(Bytes.wrap(Arrays.copyOfRange(segment, start + BATCH_OFFSET, end)))
                .decodeEvents());
      }
      start = end;
    }
    return events;
  }
}
