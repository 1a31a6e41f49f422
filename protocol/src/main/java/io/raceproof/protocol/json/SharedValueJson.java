package io.raceproof.protocol.json;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.ObjectWriter;
import io.raceproof.protocol.codec.Bytes;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PushbackInputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * JSON that holds each repeated large {@link Bytes} value once. A proof repeats a stored value in
 * every run. Without such repetition, the output is that of {@link Json}. Otherwise it is
 *
 * <pre>{"$shared":["BASE64",...],"value":...}</pre>
 *
 * <p>and within {@code value}, an index into {@code $shared} replaces each of those strings.
 */
public final class SharedValueJson {
  private static final int MIN_SHARED_BYTES = 4 << 10;
  private static final int MIN_SAVED_BYTES = 1 << 20;
  private static final String TABLE_FIELD = "$shared";
  private static final byte[] PREFIX =
      ("{\"" + TABLE_FIELD + "\":").getBytes(StandardCharsets.UTF_8);

  private SharedValueJson() {}

  /** Decodes the value that starts at the current token of {@code parser}. */
  public interface Decoder<T extends @Nullable Object> {
    T decodeValue(ObjectReader reader, JsonParser parser) throws IOException;
  }

  /**
   * The state of one write. While {@code indexes} is null, large values are counted, and the output
   * is valid only until one repeats.
   */
  static final class WriteTable {
    private final Map<Bytes, Integer> counts = new LinkedHashMap<>();
    private @Nullable Map<Bytes, Integer> indexes;
    private boolean discardsOutput;

    void writeBytes(Bytes value, JsonGenerator generator) throws IOException {
      boolean large = value.length() >= MIN_SHARED_BYTES;
      if (indexes == null) {
        discardsOutput |= large && counts.merge(value, 1, Integer::sum) > 1;
        if (discardsOutput) {
          generator.writeNull();
        } else {
          Json.writeBase64(value, generator);
        }
        return;
      }
      Integer index = large ? indexes.get(value) : null;
      if (index == null) {
        Json.writeBase64(value, generator);
      } else {
        generator.writeNumber(index);
      }
    }
  }

  /** The state of one read. */
  record ReadTable(List<Bytes> values) {}

  /** Writes {@code value} and closes {@code output}. */
  public static void writeValue(OutputStream output, @Nullable Object value) throws IOException {
    WriteTable table = new WriteTable();
    table.discardsOutput = true;
    ObjectWriter writer = Json.MAPPER.writer().withAttribute(WriteTable.class, table);
    writer.writeValue(OutputStream.nullOutputStream(), value);
    table.counts.values().removeIf(count -> count == 1);
    long savedBytes =
        table.counts.entrySet().stream()
            .mapToLong(entry -> (entry.getValue() - 1L) * entry.getKey().length())
            .sum();
    if (savedBytes < MIN_SAVED_BYTES) {
      Json.MAPPER.writeValue(output, value);
      return;
    }
    Map<Bytes, Integer> indexes = new HashMap<>();
    table.indexes = indexes;
    try (JsonGenerator generator = writer.createGenerator(output)) {
      generator.writeStartObject();
      generator.writeArrayFieldStart(TABLE_FIELD);
      for (Bytes shared : table.counts.keySet()) {
        indexes.put(shared, indexes.size());
        Json.writeBase64(shared, generator);
      }
      generator.writeEndArray();
      generator.writeFieldName("value");
      writer.writeValue(generator, value);
      generator.writeEndObject();
    }
  }

  public static byte[] encodeValue(@Nullable Object value) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try {
      WriteTable table = new WriteTable();
      byte[] plain =
          Json.MAPPER.writer().withAttribute(WriteTable.class, table).writeValueAsBytes(value);
      if (!table.discardsOutput) {
        return plain;
      }
      writeValue(output, value);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toByteArray();
  }

  /** Returns the size of the JSON of {@code value} without keeping it. */
  public static long countBytes(Object value) {
    LimitedOutput output = new LimitedOutput(OutputStream.nullOutputStream(), Long.MAX_VALUE);
    try {
      writeValue(output, value);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.getByteCount();
  }

  /** Reads either form, and leaves {@code input} open. Equal shared values become one object. */
  public static <T extends @Nullable Object> T readValue(InputStream input, Decoder<T> decoder)
      throws IOException {
    PushbackInputStream stream = new PushbackInputStream(input, PREFIX.length);
    byte[] start = stream.readNBytes(PREFIX.length);
    stream.unread(start);
    try (JsonParser parser = Json.MAPPER.createParser(stream)) {
      parser.disable(JsonParser.Feature.AUTO_CLOSE_SOURCE);
      List<Bytes> values = new ArrayList<>();
      if (Arrays.equals(start, PREFIX)) {
        parser.nextToken();
        parser.nextToken();
        parser.nextToken();
        while (parser.nextToken() == JsonToken.VALUE_STRING) {
          values.add(Bytes.wrap(parser.getBinaryValue()));
        }
        if (!"value".equals(parser.nextFieldName())) {
          throw new JsonParseException(parser, "the field value does not follow " + TABLE_FIELD);
        }
      }
      parser.nextToken();
      return decoder.decodeValue(
          Json.MAPPER.reader().withAttribute(ReadTable.class, new ReadTable(values)), parser);
    }
  }
}
