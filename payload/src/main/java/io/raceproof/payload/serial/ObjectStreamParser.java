package io.raceproof.payload.serial;

import io.raceproof.payload.serial.SerializedObject.StringValue;
import io.raceproof.protocol.codec.Bytes;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.ObjectStreamConstants;
import java.io.StreamCorruptedException;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Parses the grammar of the Java Object Serialization Stream Protocol. It loads no class, so it is
 * safe on untrusted bytes. Not thread-safe.
 */
final class ObjectStreamParser implements ObjectStreamConstants {
  static final int MAX_DEPTH = 64;
  private static final int HEADER_LENGTH = 4;
  private static final int MAX_PATH_LENGTH = 4;
  private static final int MAX_PATH_COUNT = 16;
  private static final Pattern MAP_CLASS = Pattern.compile(".*(Map|Hashtable|Properties|CollSer)");
  private static final Map<String, String> KEY_FIELDS = Map.of("v", "k", "value", "key");
  private static final Object END_OF_BLOCK = new Object();

  private final DataInputStream input;
  private final int streamLength;
  private final List<@Nullable Object> handles = new ArrayList<>();
  private final List<StreamValue> values = new ArrayList<>();
  private final IdentityHashMap<Object, StreamValue> valuesByHandle = new IdentityHashMap<>();

  /** The field names and map keys that lead to the content being read. */
  private final List<String> path = new ArrayList<>();

  private int depth;

  private record Field(char typeCode, String name) {}

  private record Descriptor(
      String name, int flags, List<Field> fields, @Nullable Descriptor parent, int ancestorCount) {}

  ObjectStreamParser(byte[] stream) {
    input = new DataInputStream(new ByteArrayInputStream(stream, HEADER_LENGTH, stream.length));
    streamLength = stream.length;
  }

  List<StreamValue> listValues() {
    try {
      readRoot();
    } catch (IOException malformed) {
      int start = values.isEmpty() ? HEADER_LENGTH : values.get(values.size() - 1).end();
      values.add(new StreamValue(StreamValue.Kind.UNPARSED, start, streamLength, 0, Set.of()));
    }
    return values;
  }

  @Nullable Object readRoot() throws IOException {
    Object root = readContent();
    if (input.available() > 0) {
      throw new StreamCorruptedException(input.available() + " bytes follow the root object");
    }
    return root;
  }

  private @Nullable Object readContent() throws IOException {
    if (++depth > MAX_DEPTH) {
      throw new StreamCorruptedException("nesting exceeds " + MAX_DEPTH);
    }
    byte typeCode = input.readByte();
    Object content =
        switch (typeCode) {
          case TC_NULL -> null;
          case TC_REFERENCE -> resolveHandle(input.readInt() - baseWireHandle);
          case TC_CLASSDESC -> readDescriptor();
          case TC_OBJECT -> readObject(requireDescriptor());
          case TC_ARRAY -> readArray(requireDescriptor());
          case TC_ENUM -> readEnum();
          case TC_CLASS -> addHandle(new SerializedObject(requireDescriptor().name()));
          case TC_STRING -> readString(input.readUnsignedShort(), Short.BYTES);
          case TC_LONGSTRING -> readString(input.readLong(), Long.BYTES);
          case TC_BLOCKDATA -> readBlock(input.readUnsignedByte(), Byte.BYTES);
          case TC_BLOCKDATALONG -> readBlock(input.readInt(), Integer.BYTES);
          case TC_ENDBLOCKDATA -> END_OF_BLOCK;
          default -> throw new StreamCorruptedException("unsupported type code " + typeCode);
        };
    depth--;
    return content;
  }

  private Descriptor readDescriptor() throws IOException {
    String name = input.readUTF();
    input.skipNBytes(Long.BYTES);
    int handle = reserveHandle();
    int flags = input.readByte();
    List<Field> fields = new ArrayList<>();
    for (int count = input.readUnsignedShort(); count > 0; count--) {
      Field field = new Field((char) input.readByte(), input.readUTF());
      if (field.typeCode() == 'L' || field.typeCode() == '[') {
        readSymbol();
      }
      fields.add(field);
    }
    readAnnotations(new SerializedObject(name));
    Descriptor parent = readContent() instanceof Descriptor found ? found : null;
    Descriptor descriptor =
        new Descriptor(
            name, flags, fields, parent, parent == null ? 0 : parent.ancestorCount() + 1);
    handles.set(handle, descriptor);
    return descriptor;
  }

  private Descriptor requireDescriptor() throws IOException {
    if (readContent() instanceof Descriptor descriptor && descriptor.ancestorCount() < MAX_DEPTH) {
      return descriptor;
    }
    throw new StreamCorruptedException(
        "expected a class with fewer than " + MAX_DEPTH + " ancestors");
  }

  private SerializedObject readObject(Descriptor descriptor) throws IOException {
    SerializedObject object = addHandle(new SerializedObject(descriptor.name()));
    if ((descriptor.flags() & SC_EXTERNALIZABLE) == 0) {
      readClassData(descriptor, object);
    } else {
      readAnnotations(object);
    }
    return object;
  }

  private void readClassData(Descriptor descriptor, SerializedObject object) throws IOException {
    if (descriptor.parent() != null) {
      readClassData(descriptor.parent(), object);
    }
    for (Field field : descriptor.fields()) {
      String name =
          object.fields.containsKey(field.name())
              ? field.name() + "_".repeat(descriptor.ancestorCount())
              : field.name();
      // A singleton map and a map's entry hold the key in the preceding field.
      Object key = object.fields.get(KEY_FIELDS.getOrDefault(field.name(), ""));
      path.add(
          descriptor.name().startsWith("java.util.") && key instanceof StringValue text
              ? text.text()
              : field.name());
      object.fields.put(name, readValue(field.typeCode()));
      boolean bookkeeping = descriptor.name().startsWith("java.") && !name.equals("value");
      if ((field.typeCode() == 'I' || field.typeCode() == 'J') && !bookkeeping) {
        addValue(StreamValue.Kind.INTEGER, field.typeCode() == 'I' ? Integer.BYTES : Long.BYTES, 0);
      }
      path.remove(path.size() - 1);
    }
    if ((descriptor.flags() & SC_WRITE_METHOD) != 0) {
      readAnnotations(object);
    }
  }

  /** A map writes a block and then alternates keys and values, so a key names the next content. */
  private void readAnnotations(SerializedObject object) throws IOException {
    boolean map = MAP_CLASS.matcher(object.className).matches();
    Object key = null;
    for (int objectCount = 0; ; ) {
      int pathLength = path.size();
      if (map && objectCount % 2 == 1 && key instanceof StringValue name) {
        path.add(name.text());
      }
      Object content = readContent();
      path.subList(pathLength, path.size()).clear();
      if (content == END_OF_BLOCK) {
        return;
      }
      // List.of and Map.of share one serial form.
      if (map
          && objectCount % 2 == 0
          && content instanceof StringValue
          && !object.className.endsWith("CollSer")) {
        markAsName(valuesByHandle.get(content));
      }
      object.annotations.add(content);
      objectCount += objectCount == 0 && content instanceof Bytes ? 0 : 1;
      key = content;
    }
  }

  private void markAsName(@Nullable StreamValue key) {
    int lastIndex = values.size() - 1;
    if (key != null
        && lastIndex >= 0
        && values.get(lastIndex).start() == key.start()
        && key.paths().size() == 1) {
      values.set(
          lastIndex,
          new StreamValue(
              StreamValue.Kind.NAME, key.start(), key.end(), key.lengthWidth(), Set.of()));
    }
  }

  /** Reads a type's or an enum constant's name, which is not a value. */
  private @Nullable Object readSymbol() throws IOException {
    int valueCount = values.size();
    Object symbol = readContent();
    values.subList(valueCount, values.size()).clear();
    return symbol;
  }

  private Object readArray(Descriptor descriptor) throws IOException {
    int length = input.readInt();
    if (descriptor.name().length() < 2) {
      throw new StreamCorruptedException("not an array class: " + descriptor.name());
    } else if (descriptor.name().equals("[B")) {
      return addHandle(readBlock(length, Integer.BYTES));
    }
    List<@Nullable Object> elements = new ArrayList<>();
    handles.add(elements);
    while (elements.size() < length) {
      elements.add(readValue(descriptor.name().charAt(1)));
    }
    if (descriptor.name().equals("[C") && length > 0) {
      valuesByHandle.put(
          elements, addValue(StreamValue.Kind.CHARACTERS, length * Character.BYTES, Integer.BYTES));
    }
    return elements;
  }

  private @Nullable Object readEnum() throws IOException {
    requireDescriptor();
    int handle = reserveHandle();
    Object constantName = readSymbol();
    handles.set(handle, constantName);
    return constantName;
  }

  private @Nullable Object readValue(char typeCode) throws IOException {
    return switch (typeCode) {
      case 'B' -> input.readByte();
      case 'C' -> input.readChar();
      case 'D' -> input.readDouble();
      case 'F' -> input.readFloat();
      case 'I' -> input.readInt();
      case 'J' -> input.readLong();
      case 'S' -> input.readShort();
      case 'Z' -> input.readBoolean();
      default -> readContent();
    };
  }

  private StringValue readString(long length, int lengthWidth) throws IOException {
    Bytes encoded = readBlock(length, lengthWidth);
    StringValue string = new StringValue(encoded.toUtf8());
    valuesByHandle.put(string, valuesByHandle.remove(encoded));
    return addHandle(string);
  }

  private Bytes readBlock(long length, int lengthWidth) throws IOException {
    Bytes block = readBytes(length);
    valuesByHandle.put(block, addValue(StreamValue.Kind.BYTES, block.length(), lengthWidth));
    return block;
  }

  /** Records the last {@code length} bytes that were read as a value. */
  private StreamValue addValue(StreamValue.Kind kind, int length, int lengthWidth)
      throws IOException {
    int end = streamLength - input.available();
    StreamValue value =
        new StreamValue(kind, end - length, end, lengthWidth, new LinkedHashSet<>());
    values.add(value);
    addPath(value);
    return value;
  }

  private void addPath(StreamValue value) {
    if (value.paths().size() < MAX_PATH_COUNT) {
      value
          .paths()
          .add(List.copyOf(path.subList(Math.max(0, path.size() - MAX_PATH_LENGTH), path.size())));
    }
  }

  private Bytes readBytes(long length) throws IOException {
    if (length < 0 || length > input.available()) {
      throw new StreamCorruptedException("length " + length + " is outside the stream");
    }
    return Bytes.wrap(input.readNBytes((int) length));
  }

  private int reserveHandle() {
    handles.add(null);
    return handles.size() - 1;
  }

  private <T> T addHandle(T content) {
    handles.add(content);
    return content;
  }

  private @Nullable Object resolveHandle(int handle) throws IOException {
    if (handle < 0 || handle >= handles.size()) {
      throw new StreamCorruptedException("unknown handle " + handle);
    }
    Object content = handles.get(handle);
    StreamValue value = valuesByHandle.get(content);
    if (value != null) {
      addPath(value);
    }
    return content;
  }
}
