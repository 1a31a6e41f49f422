package io.raceproof.payload.serial;

import io.raceproof.payload.serial.SerializedObject.StringValue;
import io.raceproof.protocol.codec.Bytes;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.ObjectStreamConstants;
import java.io.StreamCorruptedException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Parses the grammar of the Java Object Serialization Stream Protocol. It loads no class, so it is
 * safe on untrusted bytes. Not thread-safe.
 */
final class ObjectStreamParser implements ObjectStreamConstants {
  static final int MAX_DEPTH = 64;
  private static final int HEADER_LENGTH = 4;
  private static final Object END_OF_BLOCK = new Object();

  private final DataInputStream input;
  private final int streamLength;
  private final List<@Nullable Object> handles = new ArrayList<>();
  private int depth;

  private record Field(char typeCode, String name) {}

  private record Descriptor(
      String name, int flags, List<Field> fields, @Nullable Descriptor parent, int ancestorCount) {}

  ObjectStreamParser(byte[] stream) {
    input = new DataInputStream(new ByteArrayInputStream(stream, HEADER_LENGTH, stream.length));
    streamLength = stream.length;
  }

  /** Returns every object read so far, including incomplete ones after a failure. */
  List<SerializedObject> listObjects() {
    return handles.stream()
        .filter(SerializedObject.class::isInstance)
        .map(SerializedObject.class::cast)
        .toList();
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
          case TC_STRING -> readString(input.readUnsignedShort());
          case TC_LONGSTRING -> readString(input.readLong());
          case TC_BLOCKDATA -> readBytes(input.readUnsignedByte());
          case TC_BLOCKDATALONG -> readBytes(input.readInt());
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
        readContent();
      }
      fields.add(field);
    }
    readAnnotations(new ArrayList<>());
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
      readAnnotations(object.annotations);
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
      object.fields.put(name, readValue(field.typeCode()));
    }
    if ((descriptor.flags() & SC_WRITE_METHOD) != 0) {
      readAnnotations(object.annotations);
    }
  }

  private void readAnnotations(List<@Nullable Object> annotations) throws IOException {
    for (Object content = readContent(); content != END_OF_BLOCK; content = readContent()) {
      annotations.add(content);
    }
  }

  private Object readArray(Descriptor descriptor) throws IOException {
    int length = input.readInt();
    if (descriptor.name().length() < 2) {
      throw new StreamCorruptedException("not an array class: " + descriptor.name());
    } else if (descriptor.name().equals("[B")) {
      return addHandle(readBytes(length));
    }
    List<@Nullable Object> elements = new ArrayList<>();
    handles.add(elements);
    while (elements.size() < length) {
      elements.add(readValue(descriptor.name().charAt(1)));
    }
    return elements;
  }

  private @Nullable Object readEnum() throws IOException {
    requireDescriptor();
    int handle = reserveHandle();
    Object constantName = readContent();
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

  private StringValue readString(long length) throws IOException {
    int start = streamLength - input.available();
    byte[] encoded = readBytes(length).unwrap();
    return addHandle(
        new StringValue(
            new String(encoded, StandardCharsets.UTF_8), start, start + encoded.length));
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
    return handles.get(handle);
  }
}
