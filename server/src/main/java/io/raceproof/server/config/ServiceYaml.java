package io.raceproof.server.config;

import io.raceproof.images.ImageNames;
import io.raceproof.protocol.config.ServiceEntry;
import io.raceproof.protocol.image.ImageEntry;
import io.raceproof.protocol.image.ImageName;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/** Reads one entry of the catalog. */
final class ServiceYaml {
  static final Duration DEFAULT_STARTUP_TIMEOUT = Duration.ofMinutes(2);
  static final int MAX_OTHER_BUILD_COUNT = 3;
  private static final Pattern SHELL_SYNTAX = Pattern.compile("[\"'\\\\$`|&;<>]");
  private static final Pattern IMAGE_PATH = Pattern.compile("/[^\\x00]*");

  private ServiceYaml() {}

  static ServiceEntry parseService(YamlValue value) {
    YamlFields fields =
        new YamlFields(
            value,
            "command",
            "env",
            "port",
            "working_directory",
            "owner",
            "startup_timeout",
            "credentials",
            "databases",
            "image",
            "args",
            "files",
            "binary_files",
            "volumes",
            "other_builds");
    ImageEntry image = fields.findField("image").map(name -> parseImage(name, fields)).orElse(null);
    for (String key :
        image == null
            ? List.of("args", "files", "binary_files", "volumes")
            : List.of("other_builds")) {
      Optional<YamlValue> misplaced = fields.findField(key);
      if (misplaced.isPresent()) {
        throw misplaced
            .get()
            .createError(
                image == null
                    ? "only an entry with an `image` has this key"
                    : "the builds of an entry with an `image` are those of its repository");
      }
    }
    if (image == null && fields.findField("command").isEmpty()) {
      throw value.createError(
          "required key 'command' is missing; a container needs 'image' instead");
    }
    List<String> command = new ArrayList<>();
    fields.findField("command").map(ServiceYaml::parseCommand).ifPresent(command::addAll);
    command.addAll(fields.parseList("args", YamlValue::asRawText));
    ServiceEntry entry =
        new ServiceEntry(
            List.copyOf(command),
            parseEnvironment(fields),
            resolvePath(
                value, fields.findField("working_directory").filter(unused -> image == null)),
            fields.findField("port").map(port -> port.asInteger(1, 65535)).orElse(null),
            fields.findField("owner").map(YamlValue::asText).orElse(null),
            fields
                .findField("startup_timeout")
                .map(YamlValue::asDuration)
                .orElse(DEFAULT_STARTUP_TIMEOUT),
            fields.parseMap(
                "credentials", header -> header.toLowerCase(Locale.ROOT), YamlValue::asText),
            fields.parseMap("databases", UnaryOperator.identity(), YamlValue::asText),
            image,
            List.of());
    List<ServiceEntry> otherBuilds =
        fields.parseList("other_builds", build -> parseOtherBuild(build, entry));
    if (otherBuilds.size() > MAX_OTHER_BUILD_COUNT) {
      throw fields
          .requireField("other_builds")
          .createError(
              "expected at most " + MAX_OTHER_BUILD_COUNT + " builds, found " + otherBuilds.size());
    }
    return entry.withOtherBuilds(otherBuilds);
  }

  private static ServiceEntry parseOtherBuild(YamlValue value, ServiceEntry current) {
    YamlFields fields = new YamlFields(value, "command", "env", "working_directory");
    Optional<YamlValue> directory = fields.findField("working_directory");
    return new ServiceEntry(
        parseCommand(fields.requireField("command")),
        fields.findField("env").isPresent() ? parseEnvironment(fields) : current.env(),
        directory.isPresent() ? resolvePath(value, directory) : current.workingDirectory(),
        current.port(),
        current.owner(),
        current.startupTimeout(),
        current.credentials(),
        current.databases());
  }

  private static ImageEntry parseImage(YamlValue name, YamlFields fields) {
    return new ImageEntry(
        parseImageName(name),
        /* keepsEntrypoint= */ fields.findField("command").isEmpty(),
        fields.findField("working_directory").map(ServiceYaml::parseImagePath).orElse(null),
        parseFiles(fields, "files", YamlValue::asRawText),
        parseFiles(
            fields,
            "binary_files",
            content -> Base64.getEncoder().encodeToString(content.decodeBase64())),
        fields.parseList("volumes", ServiceYaml::parseImagePath));
  }

  private static Map<String, String> parseFiles(
      YamlFields fields, String key, Function<YamlValue, String> contentParser) {
    Map<String, String> files = new TreeMap<>();
    fields
        .findField(key)
        .map(field -> field.asEntries(UnaryOperator.identity()))
        .orElse(Map.of())
        .values()
        .forEach(file -> files.put(parseImagePath(file.key()), contentParser.apply(file.value())));
    return files;
  }

  private static ImageName parseImageName(YamlValue value) {
    String text = value.asText();
    try {
      return ImageNames.parseName(text, Path.of(resolvePath(value, Optional.empty())));
    } catch (IllegalArgumentException e) {
      throw value.createError(String.valueOf(e.getMessage()));
    }
  }

  private static String parseImagePath(YamlValue value) {
    return value.matchText(IMAGE_PATH, "an absolute path in the image").group();
  }

  private static Map<String, String> parseEnvironment(YamlFields fields) {
    return fields.parseMap("env", UnaryOperator.identity(), YamlValue::asRawText);
  }

  /** Resolves {@code path} against the directory of the file that holds {@code context}. */
  private static String resolvePath(YamlValue context, Optional<YamlValue> path) {
    return context
        .file()
        .toAbsolutePath()
        .resolveSibling(path.map(YamlValue::asText).orElse("."))
        .normalize()
        .toString();
  }

  private static List<String> parseCommand(YamlValue value) {
    if (value.isScalar()) {
      if (SHELL_SYNTAX.matcher(value.asText()).find()) {
        throw value.createError("no shell interprets the command; write its arguments as a list");
      }
      return List.of(value.asText().split("\\s+", -1));
    }
    if (value.asList().isEmpty()) {
      throw value.createError("the command is empty");
    }
    return value.asList().stream().map(YamlValue::asRawText).toList();
  }
}
