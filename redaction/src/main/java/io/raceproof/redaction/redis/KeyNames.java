package io.raceproof.redaction.redis;

import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.KeyPattern;
import io.raceproof.redaction.Redactor;
import java.util.Arrays;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds the name that a Redis key gives to its content. Writes, reads and pre-images use the same
 * rules, so that a value gets its token in all of them.
 */
record KeyNames(Redactor redactor) {
  /** A shorter text is more likely a state or a plan than a secret. */
  private static final int MIN_SECRET_LENGTH = 8;

  /** A segment after which a name describes the value, as in {@code auth:pin:7}. */
  private static final Pattern OWNER =
      Pattern.compile("(?i)auth\\w*|login|verify|security|(?:user|account|customer|member)s?");

  /** How a value is held by its key. */
  enum Role {
    STRING,
    /** An element of a list or set, which may be an id that waits in a queue. */
    MEMBER,
    /** An argument or the reply of a script, which may be a limit or a time. */
    SCRIPT_VALUE
  }

  /** Whether any segment of {@code key} is the name of a credential. */
  boolean mayNameValue(Bytes key) {
    return hasCredentialName(splitSegments(key));
  }

  /** Two colons, as in the keys of Spring's caches, are one separator. */
  private static String[] splitSegments(Bytes key) {
    return CodecStrings.decodeName(key).replace("::", ":").split(":", -1);
  }

  private boolean hasCredentialName(String[] segments) {
    for (String segment : segments) {
      if (redactor.isCredentialField(segment)) {
        return true;
      }
    }
    return false;
  }

  @Nullable Bytes findName(Bytes key, Role role, Bytes value) {
    String[] segments = splitSegments(key);
    String name = findOuterName(segments);
    if (name == null || !redactor.isSensitiveField(name)) {
      String innerName = findInnerName(segments, value);
      name = innerName == null ? name : innerName;
    }
    if (name == null || role == Role.STRING) {
      return name == null ? null : Bytes.ofUtf8(name);
    }
    boolean code =
        redactor.isCodeField(name)
            && (role == Role.SCRIPT_VALUE || (hasId(segments) && !isPin(name)));
    return code || (redactor.isCredentialField(name) && isSecretText(value))
        ? Bytes.ofUtf8(name)
        : null;
  }

  /**
   * Returns the key's name if {@code field} is an owner's id, as in {@code HSET otp 7}, or says no
   * more than {@code value} does. Otherwise returns {@code field}.
   */
  Bytes findFieldName(Bytes key, Bytes field, Bytes value) {
    Bytes keyName = findName(key, Role.STRING, value);
    if (keyName == null || !redactor.isCredentialField(keyName.toUtf8())) {
      return field;
    }
    String fieldName = CodecStrings.decodeName(field);
    String[] segments = splitSegments(key);
    boolean owner =
        segments[segments.length - 1].equals(keyName.toUtf8())
            && !hasId(segments)
            && !redactor.mayRedactField(fieldName)
            && !redactor.isMeasureField(fieldName);
    return owner || redactor.isGenericField(fieldName) ? keyName : field;
  }

  /**
   * Returns the key's name if {@code field} is itself a secret, as in {@code HGET api_keys X}. A
   * field of {@code api_key:7} that has no digit is an attribute in camel case.
   */
  @Nullable Bytes findSecretFieldName(Bytes key, Bytes field) {
    if (field.length() < MIN_SECRET_LENGTH) {
      return null;
    }
    String text = CodecStrings.decodeName(field);
    if (!Redactor.isRandomString(Bytes.ofUtf8(text).unwrap())) {
      return null;
    }
    Bytes name = findName(key, Role.STRING, field);
    String[] segments = splitSegments(key);
    return name != null
            && redactor.namesTokens(name.toUtf8())
            && (!isId(segments[segments.length - 1]) || text.chars().anyMatch(Character::isDigit))
        ? name
        : null;
  }

  /** Returns the first segment of {@code otp:7}, and the last of {@code user:7:pin}. */
  private static @Nullable String findOuterName(String[] segments) {
    String last = segments[segments.length - 1];
    return segments.length == 2 ? segments[0] : isId(last) ? null : last;
  }

  /**
   * Returns the credential that precedes the ids of {@code auth:otp:7} or ends {@code admin:otp}.
   * It may instead name the id, as in {@code attempts:otp:7} and {@code calls:api_key:7}. A
   * qualifier after it may be a purpose, as in {@code otp:login:7}, or another attribute, as in
   * {@code api_key:plan:7}, so the value decides.
   */
  private @Nullable String findInnerName(String[] segments, Bytes value) {
    if (!hasCredentialName(segments)) {
      return null;
    }
    int index = segments.length - 1;
    if (index > 1 && !redactor.isMeasureField(segments[index])) {
      do {
        index--;
      } while (index > 1 && isId(segments[index]) && isId(segments[index + 1]));
    }
    String last = segments[segments.length - 1];
    boolean attribute = !isId(last) && !redactor.isGenericField(last);
    boolean adjacent = true;
    boolean qualified = false;
    while (index > 0 && !redactor.isCredentialField(segments[index])) {
      String segment = segments[index--];
      boolean id = isId(segment);
      if (id ? attribute : redactor.isMeasureField(segment)) {
        return null;
      }
      qualified |= !id && !redactor.isGenericField(segment) && !OWNER.matcher(segment).matches();
      adjacent = false;
    }
    String name = segments[index];
    if (!redactor.isCredentialField(name)
        || (!adjacent && (isId(name) || isPin(name)))
        || (index > 0 && redactor.isMeasureField(segments[index - 1]))) {
      return null;
    }
    return (adjacent && index > 0 && OWNER.matcher(segments[index - 1]).matches())
            || (redactor.isCodeField(name) && !isPin(name))
            || (qualified ? Redactor.resemblesSecret(value.unwrap()) : isSecretText(value))
        ? name
        : null;
  }

  /** A pin is also an item or a postal area, whose keys hold counts and ids. */
  private static boolean isPin(String name) {
    return name.toLowerCase(Locale.ROOT).contains("pin");
  }

  private static boolean isSecretText(Bytes value) {
    return value.length() >= MIN_SECRET_LENGTH
        && value.toUtf8().chars().anyMatch(Character::isLetter);
  }

  private static boolean hasId(String[] segments) {
    return Arrays.stream(segments).anyMatch(KeyNames::isId);
  }

  private static boolean isId(String segment) {
    return !KeyPattern.inferPattern(segment).equals(segment);
  }
}
