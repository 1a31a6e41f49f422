package io.raceproof.redaction.mongodb;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.redaction.Redactor;
import io.raceproof.redaction.SiblingNames;
import io.raceproof.stores.mongodb.model.DataParts;
import io.raceproof.stores.mongodb.model.Document;
import io.raceproof.stores.mongodb.model.JsonCodec;
import io.raceproof.stores.mongodb.model.MongoCommand;
import io.raceproof.stores.mongodb.model.Replies;
import io.raceproof.stores.mongodb.model.Scalar;
import io.raceproof.stores.mongodb.model.Value;
import io.raceproof.stores.mongodb.model.ValueList;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Redacts the documents, filters and results of a command as the JSON that records them. */
public final class MongoRedaction {
  /** These run code, or turn fields' names into values. */
  private static final Set<String> OPAQUE_OPERATORS =
      Set.of("$where", "$function", "$accumulator", "$objectToArray", "$getField", "$setField");

  /** The JSON parser accepts 128 levels, and a type's tag adds one. */
  private static final int MAX_DEPTH = 120;

  private static final Set<String> FILTER_FIELDS =
      Set.of("filter", "q", "query", "arrayFilters", "$match");
  private static final Set<String> STATEMENT_LIST_FIELDS = Set.of("updates", "deletes", "pipeline");
  private static final String VALUES_FIELD = "values";

  private final Redactor redactor;

  public MongoRedaction(Redactor redactor) {
    this.redactor = redactor;
  }

  /**
   * As {@link #redactCommand(MongoCommand)}. A {@code getMore} has neither the filter nor the
   * pipeline that name its results, so its content is kept only if {@code cursors} knows them.
   *
   * @param cursorId the cursor that the command continues or leaves open, or 0
   */
  public MongoCommand redactCommand(MongoCommand command, long cursorId, CursorLabels cursors) {
    if (cursorId == 0 || redactor.equals(Redactor.DISABLED)) {
      return redactCommand(command);
    }
    boolean continued = command.getName().equals(MongoCommand.GET_MORE);
    String label =
        continued ? cursors.findLabel(cursorId) : findLabel(command.request(), null).orElse("");
    if (label == null) {
      return command.omitContent();
    }
    MongoCommand redacted = redactLabeled(command, label);
    if (!continued && !redacted.request().isSet(Replies.OMITTED)) {
      cursors.addCursor(cursorId, label);
    }
    return redacted;
  }

  /**
   * Keeps only the name and the collection of a command whose values may lack their fields' names.
   */
  public MongoCommand redactCommand(MongoCommand command) {
    return redactLabeled(command, findLabel(command.request(), null).orElse(""));
  }

  private MongoCommand redactLabeled(MongoCommand command, String label) {
    if (!MongoCommand.isModeled(command.getName())) {
      return new MongoCommand(Document.of(command.getName(), ""), Document.EMPTY).omitContent();
    }
    if (Math.max(command.request().measureDepth(), command.reply().measureDepth()) > MAX_DEPTH) {
      return command.omitContent();
    }
    if (!redactor.equals(Redactor.DISABLED)
        && hidesNames(command.request(), false, !label.isEmpty())) {
      return command.omitContent();
    }
    String replyName =
        label.isEmpty() && command.reply().hasField(VALUES_FIELD)
            ? command.request().getText("key")
            : label;
    IdRedaction ids = new IdRedaction(redactor, command.getCollection());
    return new MongoCommand(
        redactMessage(command.request(), label, ids),
        redactMessage(command.reply(), replyName, ids));
  }

  /**
   * Returns the {@code X} of a condition such as {@code {"attributes.key": X}} in {@code value}, if
   * it is a sensitive name.
   *
   * @param field the last name on the path to {@code value} in a filter; null outside filters
   */
  private Optional<String> findLabel(Value value, @Nullable String field) {
    if (value instanceof Scalar scalar) {
      return field != null && isSensitiveLabel(redactor, field, scalar)
          ? Optional.of(scalar.text())
          : Optional.empty();
    } else if (value instanceof ValueList list) {
      return list.elements().stream()
          .flatMap(element -> findLabel(element, field).stream())
          .findFirst();
    }
    for (Map.Entry<String, Value> entry : ((Document) value).fields().entrySet()) {
      String name = entry.getKey();
      Optional<String> label = Optional.empty();
      if (field != null) {
        String last = name.startsWith("$") ? field : name.substring(name.lastIndexOf('.') + 1);
        label = findLabel(entry.getValue(), last);
      } else if (FILTER_FIELDS.contains(name)) {
        label = findLabel(entry.getValue(), "");
      } else if (STATEMENT_LIST_FIELDS.contains(name)) {
        label = findLabel(entry.getValue(), null);
      }
      if (label.isPresent()) {
        return label;
      }
    }
    return Optional.empty();
  }

  static boolean isSensitiveLabel(Redactor redactor, String field, Scalar value) {
    return value.type() == Scalar.Type.STRING
        && redactor.isSensitiveLabel(field.equals(Document.ID) ? "name" : field, value.text());
  }

  /**
   * Whether an expression in {@code value} may compare a sensitive field with a literal, or return
   * it under another name.
   */
  private boolean hidesNames(Value value, boolean inExpression, boolean labeled) {
    if (value instanceof Scalar scalar) {
      return (scalar.type() == Scalar.Type.PATTERN && escapesSecret(scalar.text()))
          || (inExpression
              && scalar.text().startsWith("$")
              && (labeled || mentionsSensitiveField(scalar.text())));
    } else if (value instanceof ValueList list) {
      return list.elements().stream()
          .anyMatch(element -> hidesNames(element, inExpression, labeled));
    }
    for (Map.Entry<String, Value> field : ((Document) value).fields().entrySet()) {
      if (OPAQUE_OPERATORS.contains(field.getKey())
          || (labeled && isNestedValueField(field.getKey()))
          || (labeled
              && field.getKey().equals("$elemMatch")
              && field.getValue().containsField(SiblingNames::isValueField))
          || (field.getKey().equals("$regex")
              && field.getValue() instanceof Scalar pattern
              && escapesSecret(pattern.text()))
          || hidesNames(field.getValue(), inExpression || startsExpression(field), labeled)) {
        return true;
      }
    }
    return false;
  }

  /** Whether a regular expression's escapes hide a shape or a known secret from redaction. */
  private boolean escapesSecret(String pattern) {
    String literal = pattern.replace("\\Q", "").replace("\\E", "").replace("\\", "");
    return !literal.equals(pattern)
        && redactor.redactText(pattern).equals(pattern)
        && !redactor.redactText(literal).equals(literal);
  }

  /** A label does not reach the value under a path such as {@code attributes.$.value}. */
  private static boolean isNestedValueField(String path) {
    int dotIndex = path.lastIndexOf('.');
    return dotIndex >= 0 && SiblingNames.isValueField(path.substring(dotIndex + 1));
  }

  private boolean mentionsSensitiveField(String path) {
    return redactor.mayRedactField(path)
        || Stream.of(path.split("[.]", -1)).anyMatch(redactor::isSensitiveField);
  }

  private static boolean startsExpression(Map.Entry<String, Value> field) {
    return switch (field.getKey()) {
      case "pipeline", "projection", "fields", "$expr" -> true;
      case "u", "update" -> field.getValue() instanceof ValueList;
      default -> false;
    };
  }

  /** A {@code name} covers all values of the message, including its ids. */
  private Document redactMessage(Document message, String name, IdRedaction ids) {
    ArrayFilterRedaction filters = new ArrayFilterRedaction(redactor, message);
    return DataParts.mapData(
        message,
        part ->
            name.isEmpty()
                ? filters
                    .redactPart(part)
                    .orElseGet(() -> redactPart(redactor, ids.redactIds(part), name))
                : redactPart(redactor, part, name),
        syntax -> {});
  }

  static Value redactPart(Redactor redactor, Value part, String name) {
    byte[] json = JsonCodec.encodeValue(part).unwrap();
    byte[] redacted =
        name.isEmpty() ? redactor.redactValue(json) : redactor.redactField(name, json);
    return redacted == json ? part : JsonCodec.decodeValue(Bytes.wrap(redacted));
  }
}
