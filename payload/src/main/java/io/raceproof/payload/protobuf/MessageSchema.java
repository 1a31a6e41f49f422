package io.raceproof.payload.protobuf;

import io.raceproof.payload.protobuf.WireField.WireType;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The names and types that the wire format lacks, for one message and the types that it contains.
 * Any part may be missing. In the text form, semicolons separate types and commas separate members:
 * {@code 1 sku s0,2 status e1,3 sizes i0*;0 OPEN i0,1 PAID i0}.
 *
 * @param types the fields of each message, or the constants of each enum, by number. The root
 *     message has index 0
 */
public record MessageSchema(List<Map<Integer, Member>> types) {
  public static final MessageSchema UNKNOWN = new MessageSchema(List.of());

  /** The type index of a message whose type is not known. */
  public static final int UNKNOWN_TYPE = -1;

  private static final Pattern MEMBER = Pattern.compile("(-?\\d{1,9}) (\\w+) (.)(\\d{1,9})(\\*?)");

  /** How a field's value is read. */
  public enum Kind {
    INTEGER('i', WireType.VARINT),
    ZIGZAG('z', WireType.VARINT),
    BOOLEAN('b', WireType.VARINT),
    ENUM('e', WireType.VARINT),
    FIXED32('x', WireType.FIXED32),
    FIXED64('X', WireType.FIXED64),
    FLOAT('f', WireType.FIXED32),
    DOUBLE('d', WireType.FIXED64),
    STRING('s', WireType.DELIMITED),
    BYTES('y', WireType.DELIMITED),
    MESSAGE('m', WireType.DELIMITED),
    /** An entry whose key is field 1 and whose value is field 2. */
    MAP('p', WireType.DELIMITED);

    private final char code;
    final WireType wireType;

    Kind(char code, WireType wireType) {
      this.code = code;
      this.wireType = wireType;
    }
  }

  /** A field or an enum constant. {@code typeIndex} is that of a message, map entry or enum. */
  public record Member(String name, Kind kind, int typeIndex, boolean repeated) {}

  /** Skips the members that it cannot read, such as those of a later version. */
  public static MessageSchema parse(String text) {
    List<Map<Integer, Member>> types = new ArrayList<>();
    for (String type : text.split(";", -1)) {
      Map<Integer, Member> members = new LinkedHashMap<>();
      for (String member : type.split(",", -1)) {
        Matcher parts = MEMBER.matcher(member);
        for (Kind kind : parts.matches() ? Kind.values() : new Kind[0]) {
          if (kind.code == parts.group(3).charAt(0)) {
            members.put(
                Integer.parseInt(parts.group(1)),
                new Member(
                    parts.group(2),
                    kind,
                    Integer.parseInt(parts.group(4)),
                    !parts.group(5).isEmpty()));
          }
        }
      }
      types.add(members);
    }
    return new MessageSchema(types);
  }

  /** Returns the text form, without the types that would make it exceed {@code maxLength}. */
  public String format(int maxLength) {
    StringBuilder text = new StringBuilder();
    int separatorCount = 0;
    for (Map<Integer, Member> type : types) {
      StringJoiner members = new StringJoiner(",", ";".repeat(separatorCount), "");
      type.forEach(
          (number, member) ->
              members.add(
                  number
                      + " "
                      + member.name
                      + " "
                      + member.kind.code
                      + member.typeIndex
                      + (member.repeated ? "*" : "")));
      if (text.length() + members.length() <= maxLength) {
        text.append(members);
        separatorCount = 0;
      }
      separatorCount++;
    }
    return text.toString();
  }

  public List<String> listMemberNames(int typeIndex) {
    return getMembers(typeIndex).values().stream().map(Member::name).toList();
  }

  public Map<Integer, Member> getMembers(int typeIndex) {
    return hasType(typeIndex) ? types.get(typeIndex) : Map.of();
  }

  public boolean hasType(int typeIndex) {
    return typeIndex >= 0 && typeIndex < types.size();
  }
}
