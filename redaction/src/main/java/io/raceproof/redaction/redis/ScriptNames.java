package io.raceproof.redaction.redis;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The names that a Lua script's body gives to its arguments and its reply.
 *
 * @param arguments has any number of names for each element of {@code ARGV}
 * @param replyFields the fields of each HGET or HMGET whose result the script returns
 * @param fieldIndexes the elements of {@code ARGV}, from 0, that it uses as a hash's field
 * @param constants the literals that such a script may return instead
 * @param readsFieldList whether it reads a hash, and passes {@code ARGV} to a loop or to {@code
 *     unpack}
 */
public record ScriptNames(
    List<ArgumentName> arguments,
    List<List<String>> replyFields,
    NavigableSet<Integer> fieldIndexes,
    List<String> constants,
    boolean readsFieldList) {
  public static final ScriptNames NONE =
      new ScriptNames(List.of(), List.of(), Collections.emptyNavigableSet(), List.of(), false);

  private static final String LITERAL = "['\"](?<field>[\\w.:-]++)['\"]";
  private static final String OPERAND =
      "(?:to(?:number|string)\\(\\s*+)?(?<operand>ARGV\\[\\d{1,6}]|\\w++)";
  private static final Pattern FIELD = Pattern.compile(LITERAL);
  private static final Pattern CONSTANT = Pattern.compile("['\"]([^'\"]*+)(?=['\"])");
  private static final Pattern FIELD_VALUE =
      Pattern.compile(LITERAL + "\\s*+(?:,|]\\s*+=|[\\])]++\\s*+[=~]=)\\s*+" + OPERAND);
  private static final Pattern ASSIGNMENT =
      Pattern.compile("\\b(?<variable>\\w++)\\s*+(?<comparison>[=~])?=\\s*+" + OPERAND);
  private static final Pattern FIELD_READ =
      Pattern.compile(
          "\\b(?<variable>\\w++)\\s*+=?\\s*+redis\\.p?call\\(\\s*+['\"](?i:hm?get)['\"]\\s*+,[^,()]++,(?<fields>[^()]*+)\\)");
  private static final Pattern FIELD_OPERAND =
      Pattern.compile("['\"](?i:hm?[gs]et(?:nx)?|hexists|hdel)['\"]\\s*+,[^,()]++,\\s*+" + OPERAND);
  private static final Pattern HASH_READ = Pattern.compile("['\"](?i:hm?get)['\"]");
  private static final Pattern ARGUMENT_LIST = Pattern.compile("\\bARGV\\b(?!\\[\\d++])");
  private static final Pattern RETURN = Pattern.compile("\\breturn\\s++(\\w++)(?![\\[.])");

  /** {@code argumentIndex} counts from 0. {@code variable} is false for the name of a field. */
  record ArgumentName(int argumentIndex, String name, boolean variable) {}

  public static ScriptNames parseScript(String body) {
    List<List<String>> replyFields = new ArrayList<>();
    Map<String, List<String>> fieldsByVariable = new HashMap<>();
    for (Matcher read = FIELD_READ.matcher(body); read.find(); ) {
      List<String> fields = new ArrayList<>();
      for (String argument : read.group("fields").split(",", -1)) {
        Matcher field = FIELD.matcher(argument);
        fields.add(field.find() ? field.group("field") : "");
      }
      if (read.group("variable").equals("return")) {
        replyFields.add(fields);
      } else {
        fieldsByVariable.put(read.group("variable"), fields);
      }
    }
    for (Matcher result = RETURN.matcher(body); result.find(); ) {
      List<String> fields = fieldsByVariable.get(result.group(1));
      if (fields != null) {
        replyFields.add(fields);
      }
    }
    Map<String, Integer> indexesByVariable = new HashMap<>();
    List<ArgumentName> arguments = listArgumentNames(body, fieldsByVariable, indexesByVariable);
    NavigableSet<Integer> fieldIndexes = new TreeSet<>();
    for (Matcher field = FIELD_OPERAND.matcher(body); field.find(); ) {
      fieldIndexes.add(findArgumentIndex(field.group("operand"), indexesByVariable));
    }
    fieldIndexes.remove(-1);
    return new ScriptNames(
        arguments,
        replyFields,
        fieldIndexes,
        replyFields.isEmpty() && fieldIndexes.isEmpty()
            ? List.of()
            : CONSTANT.matcher(body).results().map(constant -> constant.group(1)).toList(),
        HASH_READ.matcher(body).find() && ARGUMENT_LIST.matcher(body).find());
  }

  /**
   * Also fills {@code indexesByVariable} with the variables that hold an element of {@code ARGV}.
   */
  private static List<ArgumentName> listArgumentNames(
      String body,
      Map<String, List<String>> fieldsByVariable,
      Map<String, Integer> indexesByVariable) {
    List<ArgumentName> names = new ArrayList<>();
    for (Matcher assignment = ASSIGNMENT.matcher(body); assignment.find(); ) {
      int index = findArgumentIndex(assignment.group("operand"), indexesByVariable);
      if (index < 0) {
        continue;
      }
      String variable = assignment.group("variable");
      names.add(new ArgumentName(index, variable, true));
      if (assignment.group("comparison") == null) {
        indexesByVariable.put(variable, index);
      } else {
        for (String field : fieldsByVariable.getOrDefault(variable, List.of())) {
          names.add(new ArgumentName(index, field, false));
        }
      }
    }
    for (Matcher pair = FIELD_VALUE.matcher(body); pair.find(); ) {
      int index = findArgumentIndex(pair.group("operand"), indexesByVariable);
      if (index >= 0) {
        names.add(new ArgumentName(index, pair.group("field"), false));
      }
    }
    return names;
  }

  private static int findArgumentIndex(String operand, Map<String, Integer> indexesByVariable) {
    return operand.startsWith("ARGV[")
        ? Integer.parseInt(operand, "ARGV[".length(), operand.length() - 1, 10) - 1
        : indexesByVariable.getOrDefault(operand, -1);
  }
}
