package io.raceproof.server.config;

import io.raceproof.protocol.codec.Bytes;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** The objects in some Kubernetes manifests. */
final class KubernetesObjects {
  private final List<YamlValue> objects = new ArrayList<>();
  private final Map<List<String>, YamlValue> objectsByKey = new HashMap<>();

  KubernetesObjects(List<Path> files) {
    files.stream().flatMap(file -> YamlValue.readDocuments(file).stream()).forEach(this::addObject);
  }

  List<YamlValue> listObjects() {
    return objects;
  }

  static String getKind(YamlValue object) {
    return object
        .findText("kind")
        .orElseThrow(() -> object.createError("expected a Kubernetes object, which has a `kind`"));
  }

  static String getName(YamlValue object) {
    return object.findText("metadata", "name").orElse("");
  }

  static String getNamespace(YamlValue object) {
    return object.findText("metadata", "namespace").orElse("");
  }

  /** An object without a namespace gets that of the command that applies it. */
  Optional<YamlValue> findObject(String kind, String namespace, String name) {
    return Optional.ofNullable(objectsByKey.get(List.of(kind, namespace, name)))
        .or(() -> Optional.ofNullable(objectsByKey.get(List.of(kind, "", name))));
  }

  /** Returns the decoded entries of a ConfigMap or Secret. */
  static Map<String, Bytes> readData(YamlValue object) {
    Map<String, Bytes> data = new LinkedHashMap<>();
    for (String field : List.of("data", "binaryData", "stringData")) {
      boolean encoded =
          field.equals("binaryData") || (field.equals("data") && getKind(object).equals("Secret"));
      object
          .findPath(field)
          .map(value -> value.asEntries(UnaryOperator.identity()))
          .orElse(Map.of())
          .forEach(
              (key, entry) ->
                  data.put(
                      key,
                      encoded
                          ? Bytes.wrap(entry.value().decodeBase64())
                          : Bytes.ofUtf8(entry.value().asRawText())));
    }
    return data;
  }

  private void addObject(YamlValue object) {
    if (getKind(object).endsWith("List")) {
      object.listItems("items").forEach(this::indexObject);
    } else {
      indexObject(object);
    }
  }

  private void indexObject(YamlValue object) {
    objects.add(object);
    objectsByKey.put(List.of(getKind(object), getNamespace(object), getName(object)), object);
  }
}
