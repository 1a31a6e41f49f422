package io.raceproof.payload.serial;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.raceproof.payload.serial.SerializedObject.StringValue;
import io.raceproof.protocol.codec.Bytes;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.format.DateTimeFormatter;
import java.util.Collections;
import java.util.HexFormat;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Converts one parsed object graph to JSON, with the JDK's value types as scalars. */
final class ObjectRenderer {
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

  /** The type tags of {@code java.time.Ser}. */
  private static final int INSTANT_TAG = 2;

  private static final int LOCAL_DATE_TAG = 3;
  private static final Set<Integer> DATE_TIME_TAGS = Set.of(5, 6, 10);

  private final Set<Object> ancestors = Collections.newSetFromMap(new IdentityHashMap<>());

  /** Shared references are expanded, which could otherwise take exponential space. */
  private long remainingSize;

  private final boolean typed;

  ObjectRenderer(long maxSize, boolean typed) {
    this.typed = typed;
    remainingSize = maxSize;
  }

  /** A string or time at the root has no quotes, like a value stored as plain text. */
  String renderDocument(@Nullable Object root) throws IOException {
    JsonNode document = renderValue(root);
    return document.isTextual() && !typed ? document.asText() : document.toString();
  }

  private JsonNode renderValue(@Nullable Object value) throws IOException {
    if (--remainingSize < 0 || ancestors.size() > ObjectStreamParser.MAX_DEPTH) {
      throw new IOException("the expanded object graph exceeds the size or depth limit");
    } else if (value instanceof StringValue string) {
      remainingSize -= string.text().length();
      return NODES.textNode(string.text());
    } else if (value instanceof Bytes bytes) {
      remainingSize -= bytes.length();
      return NODES.textNode(HexFormat.of().formatHex(bytes.unwrap()));
    } else if (value instanceof Number || value instanceof Boolean || value instanceof Character) {
      return NODES.pojoNode(value);
    } else if (value == null) {
      return NODES.nullNode();
    } else if (!ancestors.add(value)) {
      return NODES.textNode("(cycle)");
    }
    JsonNode node;
    if (value instanceof SerializedObject object) {
      node = renderObject(object);
    } else if (value instanceof List<?> elements) {
      node = renderArray(elements);
    } else {
      throw new IOException("a class descriptor or block end is used as a value");
    }
    ancestors.remove(value);
    return node;
  }

  private JsonNode renderObject(SerializedObject object) throws IOException {
    String name = object.className;
    Map<String, @Nullable Object> fields = object.fields;
    if (name.startsWith("java.lang.") && fields.keySet().equals(Set.of("value"))) {
      return renderValue(fields.get("value"));
    } else if (name.equals("java.math.BigDecimal")
        && fields.get("scale") instanceof Integer scale
        && fields.get("intVal") instanceof SerializedObject unscaled
        && unscaled.fields.get("signum") instanceof Integer signum
        && unscaled.fields.get("magnitude") instanceof Bytes magnitude) {
      remainingSize -= magnitude.length();
      return NODES.pojoNode(new BigDecimal(new BigInteger(signum, magnitude.unwrap()), scale));
    } else if (!object.annotations.isEmpty() && object.annotations.get(0) instanceof Bytes block) {
      DataInputStream data = new DataInputStream(new ByteArrayInputStream(block.unwrap()));
      if (name.equals("java.time.Ser")
          || name.equals("java.util.Date")
          || name.startsWith("java.sql.")) {
        remainingSize -= block.length();
        return NODES.textNode(
            name.equals("java.time.Ser")
                ? formatTemporal(data)
                : readDate(data, fields).toString());
      }
    }
    if (name.startsWith("java.util.")
        && !object.annotations.isEmpty()
        && name.matches(".*(List|Set|Map|Deque|CollSer)")) {
      ArrayNode elements =
          renderArray(object.annotations.stream().dropWhile(Bytes.class::isInstance).toList());
      return name.endsWith("Map") ? pairEntries(elements) : elements;
    }
    ObjectNode node = NODES.objectNode();
    if (typed) {
      remainingSize -= name.length();
      node.put("@class", name);
    }
    for (Map.Entry<String, @Nullable Object> field : fields.entrySet()) {
      remainingSize -= field.getKey().length();
      node.set(field.getKey(), renderValue(field.getValue()));
    }
    return object.annotations.isEmpty() ? node : node.set("@data", renderArray(object.annotations));
  }

  private ArrayNode renderArray(List<?> elements) throws IOException {
    ArrayNode array = NODES.arrayNode();
    for (Object element : elements) {
      array.add(renderValue(element));
    }
    return array;
  }

  private static ObjectNode pairEntries(ArrayNode keysAndValues) {
    ObjectNode map = NODES.objectNode();
    for (int index = 0; index + 1 < keysAndValues.size(); index += 2) {
      JsonNode key = keysAndValues.get(index);
      JsonNode value = keysAndValues.get(index + 1);
      // ConcurrentHashMap terminates its entries with two nulls.
      if (!key.isNull() || !value.isNull()) {
        map.set(key.isTextual() ? key.asText() : key.toString(), value);
      }
    }
    return map;
  }

  /** A zone, an offset and the remaining types of {@code java.time} stay hexadecimal. */
  private static String formatTemporal(DataInputStream data) throws IOException {
    int tag = data.readByte();
    String text = "";
    if (tag == INSTANT_TAG) {
      text = Instant.ofEpochSecond(data.readLong(), data.readInt()).toString();
    } else if (tag == LOCAL_DATE_TAG || DATE_TIME_TAGS.contains(tag)) {
      LocalDate date = LocalDate.of(data.readInt(), data.readByte(), data.readByte());
      text =
          tag == LOCAL_DATE_TAG
              ? date.toString()
              : DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(date.atTime(readTime(data)));
    }
    return (text + " " + HexFormat.of().formatHex(data.readAllBytes())).strip();
  }

  /** The last written component is complemented if all later ones are zero. */
  private static LocalTime readTime(DataInputStream data) throws IOException {
    int[] components = new int[3];
    for (int index = 0; index < components.length; index++) {
      components[index] = data.readByte();
      if (components[index] < 0) {
        components[index] = ~components[index];
        return LocalTime.of(components[0], components[1], components[2]);
      }
    }
    return LocalTime.of(components[0], components[1], components[2], data.readInt());
  }

  /** A {@code java.sql.Timestamp} keeps its fraction of a second in a field. */
  private static Instant readDate(DataInputStream data, Map<String, @Nullable Object> fields)
      throws IOException {
    Instant time = Instant.ofEpochMilli(data.readLong());
    return fields.get("nanos") instanceof Integer nanos
        ? Instant.ofEpochSecond(time.getEpochSecond(), nanos)
        : time;
  }
}
