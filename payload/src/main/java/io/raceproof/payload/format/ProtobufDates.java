package io.raceproof.payload.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.raceproof.payload.format.DocumentVisitor.ValueType;
import io.raceproof.payload.protobuf.MessageSchema.Kind;
import io.raceproof.payload.protobuf.MessageSchema.Member;
import io.raceproof.payload.protobuf.WireField;
import io.raceproof.payload.protobuf.WireField.WireType;
import io.raceproof.payload.protobuf.WireFields;
import io.raceproof.protocol.codec.Bytes;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Presents the date in a message's {@code fields} as one text, so that it gets the replacement that
 * it has in other formats. It is a {@code Timestamp}, or has a year, month and day as members or as
 * the entries of a map, such as that of a {@code Struct}.
 */
record ProtobufDates(Map<Integer, Member> members, WireFields fields) {
  private static final WireFields NO_FIELDS =
      Objects.requireNonNull(WireField.parseMessage(Bytes.EMPTY));
  private static final long SECONDS_PER_DAY = 86_400;
  private static final Set<String> PART_NAMES = Set.of("year", "month", "day", "seconds");

  /** A Struct's number is inside a {@code Value} inside a map entry. */
  private static final int MAX_PATH_LENGTH = 3;

  /** Returns the replaced fields by index. */
  Map<Integer, WireField> visitDate(DocumentVisitor visitor) {
    Map<String, Part> parts = findParts();
    Part year = parts.get("year");
    Part month = parts.get("month");
    Part day = parts.get("day");
    Part seconds = parts.get("seconds");
    try {
      if (year != null && month != null && day != null) {
        LocalDate date =
            visitText(
                visitor,
                LocalDate.of((int) year.getValue(), (int) month.getValue(), (int) day.getValue()));
        return date == null
            ? Map.of()
            : Map.of(
                year.index, year.encodeValue(date.getYear()),
                month.index, month.encodeValue(date.getMonthValue()),
                day.index, day.encodeValue(date.getDayOfMonth()));
      } else if (seconds != null) {
        long value = seconds.getValue();
        LocalDate date =
            visitText(visitor, LocalDate.ofEpochDay(Math.floorDiv(value, SECONDS_PER_DAY)));
        return date == null
            ? Map.of()
            : Map.of(
                seconds.index,
                seconds.encodeValue(
                    date.toEpochDay() * SECONDS_PER_DAY + Math.floorMod(value, SECONDS_PER_DAY)));
      }
      return Map.of();
    } catch (DateTimeException notADate) {
      return Map.of();
    }
  }

  private static @Nullable LocalDate visitText(DocumentVisitor visitor, LocalDate date) {
    byte[] text = date.toString().getBytes(UTF_8);
    byte[] replacement = visitor.visitValue(ValueType.STRING, text, 0, text.length);
    return replacement == null ? null : LocalDate.parse(new String(replacement, UTF_8));
  }

  private Map<String, Part> findParts() {
    Map<String, Part> parts = new HashMap<>();
    int index = -1;
    for (WireField field : fields) {
      index++;
      Member member = members.get(field.number());
      if (member == null) {
        continue;
      }
      WireFields entry = member.kind() == Kind.MAP ? listChildren(field) : NO_FIELDS;
      String name = entry.isEmpty() ? member.name() : entry.getField(0).content().toUtf8();
      if (PART_NAMES.contains(name)) {
        List<WireField> path = new ArrayList<>(List.of(field));
        for (WireFields children = listChildren(field);
            !children.isEmpty() && path.size() < MAX_PATH_LENGTH;
            children = listChildren(path.get(0))) {
          path.add(0, children.getField(children.size() - 1));
        }
        if (member.kind() != Kind.STRING && path.get(0).type() != WireType.DELIMITED) {
          Kind nestedKind = path.get(0).type() == WireType.FIXED64 ? Kind.DOUBLE : Kind.INTEGER;
          parts.put(name, new Part(index, path, path.size() == 1 ? member.kind() : nestedKind));
        }
      }
    }
    return parts;
  }

  private static WireFields listChildren(WireField field) {
    return Objects.requireNonNullElse(WireField.parseMessage(field.content()), NO_FIELDS);
  }

  /**
   * {@code path} leads from a number to the field at {@code index}, each the last of its parent.
   */
  private record Part(int index, List<WireField> path, Kind kind) {
    long getValue() {
      String text = ProtobufNumbers.formatNumber(path.get(0).bits(), kind);
      return text == null ? 0 : (long) Double.parseDouble(text);
    }

    WireField encodeValue(long value) {
      WireField field =
          path.get(0).withBits(ProtobufNumbers.parseNumber(Long.toString(value), kind));
      for (WireField parent : path.subList(1, path.size())) {
        WireFields children = listChildren(parent);
        WireField lastChild = field;
        byte[] content =
            children.replaceFields(
                (childIndex, child) -> childIndex == children.size() - 1 ? lastChild : null);
        field = parent.withContent(Bytes.wrap(Objects.requireNonNull(content)));
      }
      return field;
    }
  }
}
