package io.raceproof.redaction;

import java.util.regex.Pattern;

/**
 * Recognizes a row or hash in which a label field names a value field, as in {@code (name, value) =
 * ('smtp_password', X)}. Its other fields stay, since they may be keys that other entries use
 * without the label.
 */
public final class SiblingNames {
  private static final Pattern LABEL_FIELD =
      Pattern.compile("(?i)\\W*+(?:\\w*(?:name|key)|field|type|kind|path)\\W*+");
  private static final Pattern VALUE_FIELD =
      Pattern.compile("(?i)\\W*+(?:\\w*(?:value|_val)|val|data|content)\\W*+");

  private SiblingNames() {}

  public static boolean isLabelField(String field) {
    return field.length() <= NameClassifier.MAX_NAME_LENGTH && LABEL_FIELD.matcher(field).matches();
  }

  public static boolean isValueField(String field) {
    return field.length() <= NameClassifier.MAX_NAME_LENGTH && VALUE_FIELD.matcher(field).matches();
  }
}
