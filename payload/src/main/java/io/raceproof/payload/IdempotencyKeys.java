package io.raceproof.payload;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.config.Dependency;
import io.raceproof.protocol.event.KeyPattern;
import io.raceproof.protocol.http.HttpHeader;
import io.raceproof.protocol.http.RecordedRequest;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds the idempotency key of a call. */
public final class IdempotencyKeys {
  /** {@link Documents} escapes a string with these letters. */
  private static final String JSON_NULL = "null";

  /** A value in a query or body. {@code path} joins its names by dots, without array indexes. */
  public record Field(String path, String value) {}

  private IdempotencyKeys() {}

  /**
   * Returns a text that is equal for two calls if the third party counts them once. It includes the
   * method and path, and the pattern of {@code target}, which the instances of one service share.
   */
  public static Optional<String> findKey(
      String target, RecordedRequest request, Dependency.IdempotencyKey declared) {
    List<String> values =
        declared.location() == Dependency.IdempotencyKey.Location.HEADER
            ? HttpHeader.findValue(request.headers(), declared.name()).stream().toList()
            : listKeyFields(request, declared).stream().map(Field::value).toList();
    return values.stream().allMatch(String::isBlank)
        ? Optional.empty()
        : Optional.of(
            request.method()
                + " "
                + KeyPattern.inferPattern(target)
                + request.getPath()
                + " "
                + values);
  }

  /**
   * Lists the fields that make up the key: those whose whole path is the declared name, or else all
   * whose path ends in it. A null field is absent.
   */
  public static List<Field> listKeyFields(
      RecordedRequest request, Dependency.IdempotencyKey declared) {
    if (declared.location() != Dependency.IdempotencyKey.Location.FIELD) {
      return List.of();
    }
    List<Field> fields =
        Stream.of(
                Bytes.ofUtf8(request.uri().replaceFirst("^[^?]*\\??", "")),
                HttpBodies.decodeBody(request))
            .flatMap(content -> streamFields("", Documents.parseDocument(content)))
            .toList();
    List<Field> exact =
        fields.stream().filter(field -> field.path.equals(declared.name())).toList();
    Stream<Field> named =
        exact.isEmpty()
            ? fields.stream().filter(field -> field.path.endsWith("." + declared.name()))
            : exact.stream();
    return named.filter(field -> !field.value.equals(JSON_NULL)).toList();
  }

  private static Stream<Field> streamFields(String path, Document document) {
    if (document instanceof Document.Fields parent) {
      return parent.fields().entrySet().stream()
          .flatMap(
              child ->
                  streamFields(
                      path.isEmpty() ? child.getKey() : path + "." + child.getKey(),
                      child.getValue()));
    }
    return document instanceof Document.Elements array
        ? array.elements().stream().flatMap(element -> streamFields(path, element))
        : Stream.of(new Field(path, ((Document.Text) document).text()));
  }
}
