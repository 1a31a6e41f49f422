package io.raceproof.server.config;

import io.raceproof.invariant.InvariantEvaluator;
import io.raceproof.protocol.config.Configuration;
import io.raceproof.protocol.config.Declarations;
import io.raceproof.protocol.config.Dependency;
import io.raceproof.protocol.config.Glob;
import io.raceproof.protocol.config.Invariant;
import io.raceproof.protocol.config.ResourceDeclaration;
import io.raceproof.protocol.config.Suppression;
import io.raceproof.protocol.finding.Reporting;
import io.raceproof.protocol.finding.Severity;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads a configuration file. Each error is an {@link IllegalArgumentException} that names the line
 * and the cause.
 */
final class ConfigurationParser {
  private static final Pattern DEPENDENCY_MATCH =
      Pattern.compile("([A-Za-z*]+)\\s+(?:https?://)?(\\S+)");
  private static final Pattern IDEMPOTENCY_KEY =
      Pattern.compile("(?i)(header|field)\\s*:\\s*(\\S+)");

  private ConfigurationParser() {}

  static ServerConfiguration parseFile(Path file) {
    return parseContent(file).orElse(ServerConfiguration.EMPTY);
  }

  /** Returns nothing if the file holds only comments and white space. */
  static Optional<ServerConfiguration> parseContent(Path file) {
    return YamlValue.readFile(file).map(ConfigurationParser::parseRoot);
  }

  private static ServerConfiguration parseRoot(YamlValue root) {
    YamlFields fields =
        new YamlFields(
            root,
            "services",
            "dependencies",
            "resources",
            "invariants",
            "suppressions",
            "max_staleness",
            "reporting",
            "decisions",
            "webhook");
    Declarations declarations =
        new Declarations(
            fields.parseList("dependencies", ConfigurationParser::parseDependency),
            fields.parseList("resources", ConfigurationParser::parseResource),
            fields.parseList("invariants", ConfigurationParser::parseInvariant),
            fields
                .findField("max_staleness")
                .map(YamlValue::asDuration)
                .orElse(Declarations.DEFAULT_MAX_STALENESS));
    Configuration configuration =
        new Configuration(
            fields.parseMap("services", UnaryOperator.identity(), ServiceYaml::parseService),
            declarations,
            fields.parseList("suppressions", ConfigurationParser::parseSuppression),
            fields
                .findField("reporting")
                .map(value -> value.asEnum(Reporting.class))
                .orElse(Reporting.DEFAULT),
            fields.findField("decisions").map(DecisionYaml::parseDecisions).orElse(Map.of()));
    return new ServerConfiguration(
        configuration,
        fields.findField("webhook").map(ConfigurationParser::parseWebhook).orElse(null));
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
    YamlFields fields = new YamlFields(value, "url", "secret", "public_url", "min_severity");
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
            .orElse(Severity.LOW));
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
