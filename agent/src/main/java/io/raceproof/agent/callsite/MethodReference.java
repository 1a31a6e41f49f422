package io.raceproof.agent.callsite;

import java.util.ArrayList;
import java.util.List;
import org.objectweb.asm.ClassReader;

/** A method that a class calls or has a handle of. {@code owner} is an internal name. */
record MethodReference(String owner, String name, String descriptor) {
  private static final int METHOD_TAG = 10;
  private static final int INTERFACE_METHOD_TAG = 11;

  /** Reads only the constant pool. */
  static List<MethodReference> readAll(ClassReader reader) {
    char[] buffer = new char[reader.getMaxStringLength()];
    List<MethodReference> references = new ArrayList<>();
    for (int index = 1; index < reader.getItemCount(); index++) {
      int offset = reader.getItem(index);
      int tag = offset > 0 ? reader.readByte(offset - 1) : 0;
      if (tag == METHOD_TAG || tag == INTERFACE_METHOD_TAG) {
        int nameOffset = reader.getItem(reader.readUnsignedShort(offset + 2));
        references.add(
            new MethodReference(
                reader.readClass(offset, buffer),
                reader.readUTF8(nameOffset, buffer),
                reader.readUTF8(nameOffset + 2, buffer)));
      }
    }
    return references;
  }
}
