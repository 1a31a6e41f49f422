package io.raceproof.redaction.mongodb;

import io.raceproof.redaction.Redactor;
import io.raceproof.stores.mongodb.model.Change;
import io.raceproof.stores.mongodb.model.Document;
import io.raceproof.stores.mongodb.model.Value;
import io.raceproof.stores.mongodb.model.ValueList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Redacts the array filter {@code {"old": X}} of an update of {@code api_keys.$[old]} as the filter
 * {@code {"api_keys": X}}.
 */
final class ArrayFilterRedaction {
  private static final Pattern IDENTIFIER = Pattern.compile("\\.\\$\\[(\\w++)]");

  private final Redactor redactor;

  /** For each {@code arrayFilters} of the request, the sensitive arrays' paths by identifier. */
  private final IdentityHashMap<Value, Map<String, String>> arrayPaths = new IdentityHashMap<>(2);

  ArrayFilterRedaction(Redactor redactor, Document request) {
    this.redactor = redactor;
    addStatement(request, "update");
    request.listDocuments("updates").forEach(statement -> addStatement(statement, "u"));
  }

  private void addStatement(Document statement, String changeField) {
    Value filters = statement.findValue("arrayFilters");
    if (filters == null) {
      return;
    }
    for (Change.Assignment assignment :
        new Change(statement.getDocument(changeField)).listAssignments()) {
      for (Matcher identifier = IDENTIFIER.matcher(assignment.path()); identifier.find(); ) {
        String path = assignment.path().substring(0, identifier.start());
        if (redactor.mayRedactField(path)) {
          arrayPaths
              .computeIfAbsent(filters, unused -> new HashMap<>())
              .put(identifier.group(1), path);
        }
      }
    }
  }

  /** Returns nothing unless {@code part} is the request's list of filters on a sensitive array. */
  Optional<Value> redactPart(Value part) {
    return Optional.ofNullable(arrayPaths.get(part)).map(paths -> redactFilter(part, paths));
  }

  private Value redactFilter(Value filter, Map<String, String> paths) {
    if (filter instanceof ValueList list) {
      return new ValueList(
          list.elements().stream().map(element -> redactFilter(element, paths)).toList());
    } else if (!(filter instanceof Document)) {
      return MongoRedaction.redactPart(redactor, filter, "");
    }
    Map<String, Value> conditions = new LinkedHashMap<>();
    ((Document) filter)
        .fields()
        .forEach(
            (path, operand) -> {
              if (path.startsWith("$")) {
                conditions.put(path, redactFilter(operand, paths));
                return;
              }
              String identifier = Document.getRootField(path);
              String arrayPath = paths.getOrDefault(identifier, identifier);
              Document condition =
                  Document.of(arrayPath + path.substring(identifier.length()), operand);
              // A token has the length of its value, so the array's path keeps its length.
              ((Document) MongoRedaction.redactPart(redactor, condition, ""))
                  .fields()
                  .forEach(
                      (name, value) ->
                          conditions.put(
                              identifier
                                  + name.substring(Math.min(name.length(), arrayPath.length())),
                              value));
            });
    return new Document(conditions);
  }
}
