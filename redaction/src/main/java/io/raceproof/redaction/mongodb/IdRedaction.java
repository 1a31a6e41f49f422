package io.raceproof.redaction.mongodb;

import io.raceproof.redaction.Redactor;
import io.raceproof.redaction.SiblingNames;
import io.raceproof.stores.mongodb.model.Document;
import io.raceproof.stores.mongodb.model.Scalar;
import io.raceproof.stores.mongodb.model.Value;
import io.raceproof.stores.mongodb.model.ValueList;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Treats {@code _id} as a Redis key is treated: the collection names the id, as in {@code
 * refresh_tokens:ID}, and the id names the document's {@code value}. It leaves a scalar that its
 * shape already marks to the later pass over all data, which would replace a token again.
 */
final class IdRedaction {
  private static final Pattern UUID_TEXT =
      Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

  private final Redactor redactor;
  private final String keyPrefix;
  private final boolean holdsTokens;

  IdRedaction(Redactor redactor, String collection) {
    this.redactor = redactor;
    keyPrefix = collection + ":";
    holdsTokens = redactor.namesTokens(collection);
  }

  /** Redacts the collection's documents or filters in {@code part}, but no embedded document. */
  Value redactIds(Value part) {
    if (part instanceof ValueList list) {
      return new ValueList(list.elements().stream().map(this::redactIds).toList());
    }
    if (!(part instanceof Document document)) {
      return part;
    }
    String label =
        document.findValue(Document.ID) instanceof Scalar id
                && MongoRedaction.isSensitiveLabel(redactor, Document.ID, id)
            ? id.text()
            : "";
    Map<String, Value> fields = new LinkedHashMap<>();
    document.fields().forEach((name, value) -> fields.put(name, redactField(name, value, label)));
    return new Document(fields);
  }

  private Value redactField(String name, Value value, String label) {
    if (name.equals(Document.ID)) {
      return redactId(value);
    } else if (name.startsWith("$")) {
      return redactIds(value);
    }
    return !label.isEmpty() && SiblingNames.isValueField(name) && !hasSensitiveShape(value)
        ? MongoRedaction.redactPart(redactor, value, label)
        : value;
  }

  /** {@code id} may also be an operator with ids, or a compound id. */
  private Value redactId(Value id) {
    if (id instanceof ValueList list) {
      return new ValueList(list.elements().stream().map(this::redactId).toList());
    } else if (id instanceof Document document) {
      Map<String, Value> fields = new LinkedHashMap<>();
      document
          .fields()
          .forEach(
              (name, value) -> fields.put(name, name.startsWith("$") ? redactId(value) : value));
      return new Document(fields);
    }
    Scalar scalar = (Scalar) id;
    if (holdsTokens && UUID_TEXT.matcher(scalar.text()).matches()) {
      return MongoRedaction.redactPart(redactor, id, "token");
    }
    if (scalar.type() != Scalar.Type.STRING || hasSensitiveShape(scalar)) {
      return id;
    }
    // A token has the length of its original.
    String key = redactor.redactText(keyPrefix + scalar.text());
    return Scalar.of(key.substring(Math.min(key.length(), keyPrefix.length())));
  }

  private boolean hasSensitiveShape(Value value) {
    return value instanceof Scalar scalar
        && !redactor.redactText(scalar.text()).equals(scalar.text());
  }
}
