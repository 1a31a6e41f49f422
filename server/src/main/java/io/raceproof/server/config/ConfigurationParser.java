package io.raceproof.server.config;

import io.raceproof.invariant.InvariantEvaluator;
import io.raceproof.protocol.config.Configuration;
import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.config.Dependency;
import io.raceproof.protocol.config.Glob;
import io.raceproof.protocol.config.Invariant;
import io.raceproof.protocol.config.ResourceDeclaration;
import io.raceproof.protocol.config.ServiceEntry;
import io.raceproof.protocol.config.Suppression;
import io.raceproof.protocol.finding.OutcomeDecision;
import io.raceproof.protocol.finding.Reporting;
import io.raceproof.protocol.finding.Severity;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Reads a configuration file. Each error is an {@link IllegalArgumentException} that names the line
 * and the cause.
 */
final class ConfigurationParser {
  private static final List<String> SHARED_KEYS =
      List.of(
          "services",
          "dependencies",
          "resources",
          "invariants",
          "suppressions",
          "decisions",
          "webhook",
          "webhooks");

  /** These apply to the whole cluster, so an included file cannot set them. */
  private static final List<String> MAIN_KEYS =
      List.of("max_staleness", "reporting", "include", "trace_url");

  private static final Pattern TRACE_URL =
      Pattern.compile(
          "(?i:https?)://(?=.*"
              + Pattern.quote(ServerConfiguration.TRACE_ID_PLACEHOLDER)
              + ")[^\\s<>]+");
  private static final Pattern DEPENDENCY_MATCH =
      Pattern.compile("([A-Za-z*]+)\\s+(?:https?://)?(\\S+)");
  private static final Pattern IDEMPOTENCY_KEY =
      Pattern.compile("(?i)(header|field)\\s*:\\s*(\\S+)");

  private ConfigurationParser() {}

  static ServerConfiguration parseFile(Path file) {
    Optional<YamlValue> root = YamlValue.readFile(file);
    return parseDocuments(root, root.map(ConfigurationParser::readIncluded).orElse(List.of()));
  }

  static List<IncludePattern> listPatterns(YamlValue root) {
    List<IncludePattern> patterns =
        parseMainFields(root).findField("include").stream()
            .flatMap(value -> value.asItems().stream())
            .map(IncludePattern::new)
            .toList();
    return patterns;
  }

  /** Returns the roots of the files that {@code root} includes, except those without content. */
  static List<YamlValue> readIncluded(YamlValue root) {
    List<IncludePattern> patterns = listPatterns(root);
    patterns.forEach(IncludePattern::requireDirectory);
    return patterns.stream()
        .flatMap(pattern -> pattern.listFiles().stream())
        .distinct()
        .filter(file -> !file.equals(root.file().toAbsolutePath().normalize()))
        .flatMap(file -> YamlValue.readFile(file).stream())
        .toList();
  }

  /** Lists keep the order of the files, so the first match of a declaration is the main file's. */
  static ServerConfiguration parseDocuments(Optional<YamlValue> root, List<YamlValue> included) {
    if (root.isEmpty()) {
      return new ServerConfiguration(Configuration.EMPTY, List.of(), "");
    }
    YamlFields main = parseMainFields(root.get());
    List<YamlFields> files =
        Stream.concat(
                Stream.of(main),
                included.stream()
                    .map(value -> new YamlFields(value, SHARED_KEYS.toArray(String[]::new))))
            .toList();
    Declarations declarations =
        new Declarations(
            parseLists(files, "dependencies", ConfigurationParser::parseDependency),
            parseLists(files, "resources", ConfigurationParser::parseResource),
            parseLists(files, "invariants", ConfigurationParser::parseInvariant),
            main.findField("max_staleness")
                .map(YamlValue::asDuration)
                .orElse(Declarations.DEFAULT_MAX_STALENESS));
    Configuration configuration =
        new Configuration(
            parseServices(files),
            declarations,
            parseLists(files, "suppressions", ConfigurationParser::parseSuppression),
            main.findField("reporting")
                .map(value -> value.asEnum(Reporting.class))
                .orElse(Reporting.DEFAULT),
            parseDecisions(files));
    List<ServerConfiguration.Webhook> webhooks = new ArrayList<>();
    for (YamlFields fields : files) {
      fields.findField("webhook").map(ConfigurationParser::parseWebhook).ifPresent(webhooks::add);
      webhooks.addAll(fields.parseList("webhooks", ConfigurationParser::parseWebhook));
    }
    return new ServerConfiguration(
        configuration,
        List.copyOf(webhooks),
        main.findField("trace_url").map(ConfigurationParser::parseTraceUrl).orElse(""));
  }

  private static YamlFields parseMainFields(YamlValue root) {
    return new YamlFields(
        root, Stream.concat(SHARED_KEYS.stream(), MAIN_KEYS.stream()).toArray(String[]::new));
  }

  private static <T> List<T> parseLists(
      List<YamlFields> files, String key, Function<YamlValue, T> parseItem) {
    return files.stream().flatMap(fields -> fields.parseList(key, parseItem).stream()).toList();
  }

  private static Map<String, ServiceEntry> parseServices(List<YamlFields> files) {
    Map<String, YamlValue> sources = new HashMap<>();
    Map<String, ServiceEntry> services = new LinkedHashMap<>();
    for (YamlFields fields : files) {
      fields
          .parseMap("services", UnaryOperator.identity(), Function.identity())
          .forEach(
              (name, value) -> {
                YamlValue earlier = sources.put(name, value);
                if (earlier != null) {
                  throw value.createError(
                      "the service is also defined at " + earlier.file() + ":" + earlier.getLine());
                }
                services.put(name, ServiceYaml.parseService(value));
              });
    }
    return Collections.unmodifiableMap(services);
  }

  private static Map<String, OutcomeDecision> parseDecisions(List<YamlFields> files) {
    Map<String, OutcomeDecision> decisions = new LinkedHashMap<>();
    for (YamlValue section :
        files.stream().flatMap(fields -> fields.findField("decisions").stream()).toList()) {
      DecisionYaml.parseDecisions(section)
          .forEach(
              (id, decision) -> {
                if (decisions.computeIfAbsent(id, absent -> decision).decision()
                    != decision.decision()) {
                  throw section.createError(
                      "an earlier file decides the outcome " + id + " differently");
                }
              });
    }
    return Collections.unmodifiableMap(decisions);
  }

  private static String parseTraceUrl(YamlValue value) {
    return value
        .matchText(
            TRACE_URL,
            "an http or https URL that holds " + ServerConfiguration.TRACE_ID_PLACEHOLDER)
        .group();
  }

  private static Dependency parseDependency(YamlValue value) {
    YamlFields fields = new YamlFields(value, "match", "kind", "idempotency_key", "repeatable");
    Matcher match =
        fields
            .requireField("match")
            .matchText(
                DEPENDENCY_MATCH,
                "a method and a glob over host:port/path, such as \"POST */v1/charges\"");
    return new Dependency(
        new Glob(match.group(1).toUpperCase(Locale.ROOT)),
        new Glob(match.group(2)),
        fields.requireField("kind").asEnum(Dependency.Kind.class),
        fields
            .findField("idempotency_key")
            .map(ConfigurationParser::parseIdempotencyKey)
            .orElse(Dependency.IdempotencyKey.DEFAULT),
        fields.findField("repeatable").map(YamlValue::asBoolean).orElse(false));
  }

  private static Dependency.IdempotencyKey parseIdempotencyKey(YamlValue value) {
    Matcher matcher = value.matchText(IDEMPOTENCY_KEY, "header:NAME or field:NAME");
    return new Dependency.IdempotencyKey(
        Dependency.IdempotencyKey.Location.valueOf(matcher.group(1).toUpperCase(Locale.ROOT)),
        matcher.group(2));
  }

  private static ResourceDeclaration parseResource(YamlValue value) {
    YamlFields fields = new YamlFields(value, "keys", "kind");
    return new ResourceDeclaration(
        parseKeys(fields), fields.requireField("kind").asEnum(ResourceDeclaration.Kind.class));
  }

  private static Invariant parseInvariant(YamlValue value) {
    YamlFields fields = new YamlFields(value, "name", "keys", "expression");
    YamlValue expression = fields.requireField("expression");
    Invariant invariant =
        new Invariant(fields.requireField("name").asText(), parseKeys(fields), expression.asText());
    try {
      InvariantEvaluator.of(invariant);
    } catch (IllegalArgumentException e) {
      throw expression.createError(String.valueOf(e.getMessage()));
    }
    return invariant;
  }

  private static Suppression parseSuppression(YamlValue value) {
    YamlFields fields = new YamlFields(value, "keys", "reason", "expires");
    return new Suppression(
        parseKeys(fields),
        fields.requireField("reason").asText(),
        fields.findField("expires").map(ConfigurationParser::parseDate).orElse(null));
  }

  private static LocalDate parseDate(YamlValue value) {
    try {
      return LocalDate.parse(value.asText());
    } catch (DateTimeParseException e) {
      throw value.createTypeError("a date as YYYY-MM-DD");
    }
  }

  private static ServerConfiguration.Webhook parseWebhook(YamlValue value) {
    YamlFields fields =
        new YamlFields(value, "url", "secret", "public_url", "min_severity", "owners");
    Optional<YamlValue> owners = fields.findField("owners");
    if (owners.isPresent() && owners.get().asItems().isEmpty()) {
      throw owners.get().createError("the list is empty; omit the key to post every report");
    }
    return new ServerConfiguration.Webhook(
        parseUrl(fields.requireField("url")),
        fields.findField("secret").map(YamlValue::asText).orElse(""),
        fields
            .findField("public_url")
            .map(url -> parseUrl(url).toString().replaceFirst("/$", ""))
            .orElse(""),
        fields
            .findField("min_severity")
            .map(level -> level.asEnum(Severity.class))
            .orElse(Severity.LOW),
        owners.stream().flatMap(list -> list.asItems().stream()).map(YamlValue::asText).toList());
  }

  private static URI parseUrl(YamlValue value) {
    try {
      URI url = new URI(value.asText());
      if (url.getHost() != null
          && ("http".equalsIgnoreCase(url.getScheme())
              || "https".equalsIgnoreCase(url.getScheme()))) {
        return url;
      }
      throw value.createError("expected an http or https URL with a host");
    } catch (URISyntaxException e) {
      throw value.createError("invalid URL: " + e.getReason() + " at index " + e.getIndex());
    }
  }

  private static Glob parseKeys(YamlFields fields) {
    return new Glob(fields.requireField("keys").asText());
  }
}
