package io.raceproof.sandbox.testbed;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.raceproof.protocol.config.ServiceEntry;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Removes a catalog entry's secrets from text that leaves the sandbox. Any variable may hold a
 * secret, so a value is replaced by {@code ${NAME}} unless it is short and its name is not that of
 * a secret. Immutable.
 */
public final class SecretMask {
  private static final int MIN_VALUE_LENGTH = 8;
  private static final String MASK = "***";
  private static final String SECRET_WORD = "(?:pass|pwd|secret|token|key|credential|auth)";
  private static final Pattern SECRET_NAME = Pattern.compile("(?i)" + SECRET_WORD);

  /** Group 1 is the password of a URL, of an assignment in any common syntax, or of an option. */
  private static final List<Pattern> EMBEDDED_SECRETS =
      Stream.of(
              "://[^/:@\\s]*:(?!\\d+(?:/[^@]*)?[?;])(\\S+)@",
              SECRET_WORD + "[\\w.-]{0,40}[\"']?\\s*[=:]\\s*[\"']([^\"']+)",
              SECRET_WORD + "[\\w.-]{0,40}(?:=|: )([^\\s\"'&;]+)",
              "(?<!\\S)--?[\\w.-]{0,80}" + SECRET_WORD + "[\\w.-]{0,40}[= ]([^\\s-]\\S*)")
          .map(regex -> Pattern.compile(regex, Pattern.CASE_INSENSITIVE))
          .toList();

  /** Group 1 is the value, if the same argument has one. */
  private static final Pattern SECRET_OPTION =
      Pattern.compile("(?is)--?[\\w.-]{0,80}" + SECRET_WORD + "[\\w.-]{0,40}(?:=(.*))?");

  private static final Pattern RANDOM_WORD =
      Pattern.compile(
          "(?<![A-Za-z0-9+/])(?=[A-Za-z+/]*+\\d)(?=[\\d+/]*+[A-Za-z])[A-Za-z0-9+/]{12,}+");

  private static final Pattern URL_PASSWORD =
      Pattern.compile("(?s)[\\w:+=.-]+://[^/:@\\s]*:([^?;]+)@.*");

  private final Map<String, String> replacements = new HashMap<>();
  private final Set<String> originals = new HashSet<>();
  private final Pattern secrets;

  public SecretMask(ServiceEntry entry) {
    for (ServiceEntry build : entry.listBuilds()) {
      addEmbeddedSecrets(String.join(" ", build.command()));
      addOptionValues(build.command());
    }
    for (String credential : entry.credentials().values()) {
      addSecret(credential.substring(credential.indexOf(' ') + 1), MASK);
      addSecret(credential, MASK);
    }
    entry.listBuilds().forEach(build -> new TreeMap<>(build.env()).forEach(this::addVariable));
    entry.listFiles().forEach(this::addFile);
    secrets =
        Pattern.compile(
            replacements.keySet().stream()
                .sorted(Comparator.comparingInt(String::length).reversed())
                .map(SecretMask::buildRegex)
                .collect(Collectors.joining("|")));
  }

  /** Returns the values that are masked. */
  public Set<String> listSecrets() {
    return Set.copyOf(originals);
  }

  /** Returns {@code secret} as it is, and as a quoted string or a URL spells it. */
  public static Set<String> listSpellings(String secret) {
    String escaped = secret.replace("\\", "\\\\");
    String json = new String(JsonStringEncoder.getInstance().quoteAsString(secret));
    String form = URLEncoder.encode(secret, StandardCharsets.UTF_8);
    return new HashSet<>(
        List.of(
            secret,
            escaped,
            escaped.replace("'", "\\'"),
            json,
            json.replace("/", "\\/"),
            form,
            form.replace("+", "%20")));
  }

  String maskLine(String line) {
    return replacements.isEmpty()
        ? line
        : secrets
            .matcher(line)
            .replaceAll(
                match -> Matcher.quoteReplacement(replacements.getOrDefault(match.group(), MASK)));
  }

  /** A short secret inside a longer word is a coincidence. */
  private static String buildRegex(String secret) {
    String literal = Pattern.quote(secret);
    return secret.length() < MIN_VALUE_LENGTH
        ? "(?<!\\p{Alnum})" + literal + "(?!\\p{Alnum})"
        : literal;
  }

  /** An argument is one value, whatever spaces and quotes it has. */
  private void addOptionValues(List<String> command) {
    for (int index = 0; index < command.size(); index++) {
      addUrlPassword(command.get(index));
      Matcher option = SECRET_OPTION.matcher(command.get(index));
      if (option.matches() && option.group(1) != null) {
        addSecret(option.group(1), MASK);
      } else if (option.matches()
          && index + 1 < command.size()
          && !command.get(index + 1).startsWith("-")) {
        addSecret(command.get(index + 1), MASK);
      }
    }
  }

  private void addUrlPassword(String value) {
    URL_PASSWORD.matcher(value).results().forEach(match -> addSecret(match.group(1), MASK));
  }

  /**
   * A file of one line is a single value, as a mounted secret is. In a longer file, so is each line
   * and each random word.
   */
  private void addFile(String path, String text) {
    if (text.strip().lines().count() == 1) {
      addVariable(path, text.strip());
    } else {
      for (String line : text.lines().map(String::strip).toList()) {
        addEmbeddedSecrets(line);
        if ((line.length() >= MIN_VALUE_LENGTH || SECRET_NAME.matcher(path).find())
            && line.chars().anyMatch(Character::isLetterOrDigit)) {
          addSecret(line, "${" + path + "}");
        }
        RANDOM_WORD.matcher(line).results().forEach(word -> addSecret(word.group(), MASK));
      }
    }
  }

  private void addVariable(String name, String value) {
    addEmbeddedSecrets(value);
    addUrlPassword(value);
    value
        .lines()
        .filter(line -> line.length() >= MIN_VALUE_LENGTH || SECRET_NAME.matcher(name).find())
        .forEach(line -> addSecret(line, "${" + name + "}"));
  }

  private void addEmbeddedSecrets(String text) {
    for (Pattern pattern : EMBEDDED_SECRETS) {
      pattern.matcher(text).results().forEach(match -> addSecret(match.group(1), MASK));
    }
  }

  private void addSecret(String secret, String replacement) {
    if (!secret.isBlank()) {
      originals.add(secret.strip());
      listSpellings(secret.strip()).forEach(spelling -> replacements.put(spelling, replacement));
    }
  }
}
