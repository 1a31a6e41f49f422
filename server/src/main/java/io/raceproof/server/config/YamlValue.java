package io.raceproof.server.config;

import java.io.StringReader;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.error.MarkedYAMLException;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.events.AliasEvent;
import org.yaml.snakeyaml.events.CollectionEndEvent;
import org.yaml.snakeyaml.events.CollectionStartEvent;
import org.yaml.snakeyaml.events.Event;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;
import org.yaml.snakeyaml.nodes.Tag;

/**
 * A node of a YAML document that knows its file, line and key path. Scalars keep their source text,
 * so {@code 010} and {@code no} stay as written. Every error is an {@link
 * IllegalArgumentException}.
 */
record YamlValue(Path file, String keyPath, Node node) {
  private static final Pattern DURATION = Pattern.compile("(?i)([1-9]\\d{0,5})\\s*(ms|s|m|h|)");

  /** Returns the root of {@code file}, or nothing if the file has no content. */
  static Optional<YamlValue> readFile(Path file) {
    List<YamlValue> documents = readDocuments(file);
    if (documents.size() > 1) {
      throw documents.get(1).createError("expected one YAML document, found " + documents.size());
    }
    return documents.stream().findFirst();
  }

  /** Returns the roots of the documents in {@code file} that have content. */
  static List<YamlValue> readDocuments(Path file) {
    String text = TextFiles.readText(file);
    LoaderOptions options = new LoaderOptions();
    options.setMergeOnCompose(true);
    options.setMaxAliasesForCollections(10_000);
    options.setCodePointLimit(TextFiles.MAX_FILE_BYTES);
    try {

      String source = text.stripLeading().startsWith("{") ? adaptJson(text) : text;
      rejectRecursiveAliases(file, source, options);
      List<YamlValue> documents = new ArrayList<>();
      new Yaml(options)
          .composeAll(new StringReader(source))
          .forEach(root -> documents.add(new YamlValue(file, "", root)));
      documents.removeIf(YamlValue::isNull);
      return documents;
    } catch (MarkedYAMLException e) {
      throw new IllegalArgumentException(
          file
              + ":"
              + (e.getProblemMark().getLine() + 1)
              + ": invalid YAML: "
              + describeSyntaxError(e),
          e);
    } catch (YAMLException e) {
      throw new IllegalArgumentException(file + ": invalid YAML: " + e.getMessage(), e);
    }
  }

  /** SnakeYAML never returns from merging a node into itself. */
  private static void rejectRecursiveAliases(Path file, String source, LoaderOptions options) {
    List<String> openAnchors = new ArrayList<>();
    for (Event event : new Yaml(options).parse(new StringReader(source))) {
      if (openAnchors.size() > options.getNestingDepthLimit() + 1) {
        // Composing reports this limit.
        return;
      } else if (event instanceof CollectionStartEvent start) {
        openAnchors.add(Objects.requireNonNullElse(start.getAnchor(), ""));
      } else if (event instanceof CollectionEndEvent) {
        openAnchors.remove(openAnchors.size() - 1);
      } else if (event instanceof AliasEvent alias && openAnchors.contains(alias.getAnchor())) {
        throw new IllegalArgumentException(
            "%s:%d: invalid YAML: the alias *%s is inside the node that it names"
                .formatted(file, alias.getStartMark().getLine() + 1, alias.getAnchor()));
      }
    }
  }

  /** Rewrites the two JSON forms that YAML 1.1 lacks: tabs between tokens, and escaped slashes. */
  private static String adaptJson(String json) {
    return json.replace('\t', ' ').replaceAll("(\\\\\\\\)|\\\\(/)", "$1$2");
  }

  private static String describeSyntaxError(MarkedYAMLException error) {
    String context =
        error.getContextMark() == null
            ? ""
            : " ("
                + error.getContext()
                + " on line "
                + (error.getContextMark().getLine() + 1)
                + ")";
    String description = error.getProblem() + context;
    return description.contains("alias")
        ? description + "; a value that starts with * needs quotes"
        : description;
  }

  IllegalArgumentException createError(String cause) {
    return new IllegalArgumentException(
        file + ":" + getLine() + ": " + (keyPath.isEmpty() ? "" : keyPath + ": ") + cause);
  }

  int getLine() {
    return node.getStartMark().getLine() + 1;
  }

  boolean isNull() {
    return node.getTag().equals(Tag.NULL);
  }

  boolean isScalar() {
    return node instanceof ScalarNode;
  }

  /** Returns the scalar exactly as written. */
  String asRawText() {
    if (node instanceof ScalarNode scalar) {
      return scalar.getValue();
    }
    throw createTypeError("a single value");
  }

  byte[] decodeBase64() {
    String text = asRawText().replaceAll("\\s", "");
    try {
      return Base64.getDecoder().decode(text);
    } catch (IllegalArgumentException e) {
      throw createError("the value is not base64");
    }
  }

  /** Returns the scalar without surrounding white space; it must not be empty. */
  String asText() {
    if (asRawText().isBlank()) {
      throw createError("the value is empty");
    }
    return asRawText().strip();
  }

  int asInteger(int min, int max) {
    String text = asText();
    if (!text.matches("\\d{1,9}") || Integer.parseInt(text) < min || Integer.parseInt(text) > max) {
      throw createTypeError("an integer from " + min + " to " + max);
    }
    return Integer.parseInt(text);
  }

  boolean asBoolean() {
    return switch (asText().toLowerCase(Locale.ROOT)) {
      case "true", "yes", "on" -> true;
      case "false", "no", "off" -> false;
      default -> throw createTypeError("true or false");
    };
  }

  Duration asDuration() {
    Matcher matcher = matchText(DURATION, "a positive duration such as 90s or 2m");
    long amount = Long.parseLong(matcher.group(1));
    return switch (matcher.group(2).toLowerCase(Locale.ROOT)) {
      case "ms" -> Duration.ofMillis(amount);
      case "m" -> Duration.ofMinutes(amount);
      case "h" -> Duration.ofHours(amount);
      default -> Duration.ofSeconds(amount);
    };
  }

  Matcher matchText(Pattern pattern, String expected) {
    Matcher matcher = pattern.matcher(asText());
    if (!matcher.matches()) {
      throw createTypeError(expected);
    }
    return matcher;
  }

  <E extends Enum<E>> E asEnum(Class<E> type) {
    return EnumNames.findConstant(type, asText())
        .orElseThrow(() -> createTypeError("one of " + EnumNames.listNames(type)));
  }

  List<YamlValue> asList() {
    if (!(node instanceof SequenceNode sequence)) {
      throw createTypeError("a list");
    }
    List<Node> items = sequence.getValue();
    return IntStream.range(0, items.size())
        .mapToObj(index -> new YamlValue(file, keyPath + "[" + index + "]", items.get(index)))
        .toList();
  }

  /** Follows {@code keys} through nested mappings. Returns nothing at an absent or null value. */
  Optional<YamlValue> findPath(String... keys) {
    Optional<YamlValue> value = Optional.of(this);
    for (String key : keys) {
      value =
          value
              .map(mapping -> mapping.asEntries(UnaryOperator.identity()).get(key))
              .map(MappingEntry::value)
              .filter(found -> !found.isNull());
    }
    return value;
  }

  Optional<String> findText(String... keys) {
    return findPath(keys).map(YamlValue::asRawText);
  }

  List<YamlValue> listItems(String... keys) {
    return findPath(keys).map(YamlValue::asList).orElse(List.of());
  }

  /** Accepts a single value in place of a list of one. */
  List<YamlValue> asItems() {
    return isScalar() ? List.of(this) : asList();
  }

  /** One entry of a mapping. */
  record MappingEntry(YamlValue key, YamlValue value) {}

  /**
   * Returns the entries by normalized key, in file order. Two equal normalized keys are an error.
   */
  Map<String, MappingEntry> asEntries(UnaryOperator<String> normalizeKey) {
    if (!(node instanceof MappingNode mapping)) {
      throw createTypeError("a mapping");
    }
    Map<String, MappingEntry> entries = new LinkedHashMap<>();
    for (NodeTuple tuple : mapping.getValue()) {
      YamlValue key = new YamlValue(file, keyPath, tuple.getKeyNode());
      YamlValue value =
          new YamlValue(
              file,
              keyPath.isEmpty() ? key.asText() : keyPath + "." + key.asText(),
              tuple.getValueNode());
      MappingEntry earlier =
          entries.put(normalizeKey.apply(key.asText()), new MappingEntry(key, value));
      if (earlier != null) {
        throw key.createError("key '" + key.asText() + "' repeats line " + earlier.key().getLine());
      }
    }
    return entries;
  }

  IllegalArgumentException createTypeError(String expected) {
    String collection = node instanceof SequenceNode ? "a list" : "a mapping";
    return createError(
        "expected " + expected + ", found " + (isScalar() ? "'" + asRawText() + "'" : collection));
  }
}
