package io.raceproof.redaction.sql;

import static io.raceproof.redaction.sql.ColumnLineage.splitWords;
import static io.raceproof.redaction.sql.TemplateNode.findIndex;
import static io.raceproof.redaction.sql.TemplateNode.getNode;

import io.raceproof.redaction.sql.TemplateNode.Kind;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Names each slot by the other side of its comparison or assignment, also through an alias, and by
 * the JSON key or path that goes with it.
 */
final class SlotSources {
  private static final Set<String> TERM_SEPARATORS =
      splitWords(
          ", ; select from join on where and or xor set update when then else having group order"
              + " limit offset fetch returning union intersect except");

  /** The separators after which a term is a value of the enclosing expression. */
  private static final Set<String> VALUE_SEPARATORS = splitWords(", select from then else");

  /** The tokens before a slot that is an option or a path. */
  private static final Set<String> OPTION_PREFIXES =
      splitWords("escape interval zone separator collate -> ->> #> #>>");

  private static final Set<String> FORMAT_FUNCTIONS =
      splitWords("to_char to_date to_timestamp date_format str_to_date encode decode");

  /** The functions that compare their first two arguments. */
  private static final Set<String> COMPARISON_FUNCTIONS =
      splitWords(
          "locate instr strpos charindex starts_with strcmp find_in_set nullif regexp_like"
              + " regexp_instr regexp_match similarity word_similarity levenshtein difference"
              + " json_contains json_overlaps jsonb_contains jsonb_exists array_position array_positions");

  /** The functions whose second argument is a key. */
  private static final Pattern CIPHER_FUNCTION =
      Pattern.compile("(?:(?:pgp_sym|pgp_pub|aes|des)_)?(?:en|de)crypt(?:_bytea|_iv)?|hmac");

  private static final Pattern PAIR_FUNCTION =
      Pattern.compile("jsonb?_(?:build_)?object|hstore|set_config");
  private static final Pattern UPDATE_FUNCTION =
      Pattern.compile("jsonb?_(?:set|insert|replace|array_append|array_insert)\\w*");

  private final ColumnLineage lineage;
  private final List<Set<String>> slotNames;

  private SlotSources(ColumnLineage lineage, List<Set<String>> slotNames) {
    this.lineage = lineage;
    this.slotNames = slotNames;
  }

  /** Adds to {@code slotNames}, which has one set for each slot. */
  static void addNames(ColumnLineage lineage, List<Set<String>> slotNames) {
    new SlotSources(lineage, slotNames).visitTerms(lineage.getNodes(), Set.of(), Set.of());
  }

  /** {@code caseNames} are the sources of the operand of an enclosing {@code CASE x WHEN}. */
  private void visitTerms(List<TemplateNode> nodes, Set<String> names, Set<String> caseNames) {
    for (int start = 0; start < nodes.size(); ) {
      int end = findIndex(nodes, start, TERM_SEPARATORS);
      if (findIndex(nodes.subList(0, end), start, Set.of("between")) < end) {
        end = findIndex(nodes, end + 1, TERM_SEPARATORS);
      }
      List<TemplateNode> term = nodes.subList(start, end);
      String separator = getNode(nodes, start - 1).syntax();
      int operatorIndex = findIndex(term, 0, ColumnLineage.COMPARISONS);
      if (operatorIndex < term.size()) {
        List<TemplateNode> left = term.subList(0, operatorIndex);
        List<TemplateNode> right = term.subList(operatorIndex + 1, term.size());
        visitOperand(left, right);
        visitOperand(right, left);
      } else if (start == 0 || VALUE_SEPARATORS.contains(separator)) {
        visitExpression(term, names);
      } else {
        visitExpression(term, separator.equals("when") ? caseNames : Set.of());
      }
      start = end + 1;
    }
  }

  private void visitOperand(List<TemplateNode> operand, List<TemplateNode> opposite) {
    List<List<TemplateNode>> columns = listTupleElements(opposite);
    if (columns.size() < 2) {
      visitExpression(operand, lineage.findSources(opposite));
      return;
    }
    List<Set<String>> names = columns.stream().map(lineage::findSources).toList();
    Set<String> allNames = lineage.findSources(opposite);
    List<List<TemplateNode>> elements = listTupleElements(operand);
    boolean rowList = !elements.isEmpty() && listTupleElements(elements.get(0)).size() > 1;
    for (List<TemplateNode> row : rowList ? elements : List.of(operand)) {
      List<List<TemplateNode>> cells = listTupleElements(row);
      if (cells.size() == names.size()) {
        for (int index = 0; index < cells.size(); index++) {
          visitTerms(cells.get(index), names.get(index), Set.of());
        }
      } else {
        visitExpression(row, allNames);
      }
    }
  }

  /** Returns an empty list unless {@code operand} is a parenthesized list. */
  private static List<List<TemplateNode>> listTupleElements(List<TemplateNode> operand) {
    List<TemplateNode> nodes =
        operand.stream()
            .filter(node -> !Set.of("row", "values", "not").contains(node.syntax()))
            .toList();
    return nodes.size() == 1 && nodes.get(0).hasSyntax("(")
        ? nodes.get(0).listElements()
        : List.of();
  }

  private void visitExpression(List<TemplateNode> expression, Set<String> inheritedNames) {
    Set<String> names = inheritedNames;
    for (int index = 0; index < expression.size(); index++) {
      TemplateNode node = expression.get(index);
      TemplateNode previous = getNode(expression, index - 1);
      if (previous.hasSyntax("identified") && Set.of("by", "with", "via").contains(node.syntax())) {
        names = Set.of(SqlRedaction.SECRET_NAME);
      } else if (node.hasSyntax("case")) {
        List<TemplateNode> children = node.children();
        int operandEnd = findIndex(children, 0, Set.of("when"));
        visitTerms(children, names, lineage.findSources(children.subList(0, operandEnd)));
      } else if (node.kind() == Kind.GROUP) {
        visitArguments(previous.getIdentifier(), node, names);
      } else if (node.kind() == Kind.SLOT
          && node.slotIndex() < slotNames.size()
          && !OPTION_PREFIXES.contains(previous.syntax())) {
        slotNames.get(node.slotIndex()).addAll(names);
      } else if (node.kind() == Kind.WORD && !names.isEmpty()) {
        for (int slotIndex : lineage.listAliasedSlots(expression, index)) {
          if (slotIndex < slotNames.size()) {
            slotNames.get(slotIndex).addAll(names);
          }
        }
      }
    }
  }

  private void visitArguments(String function, TemplateNode group, Set<String> names) {
    List<List<TemplateNode>> arguments = group.listElements();
    int firstKeyIndex =
        PAIR_FUNCTION.matcher(function).matches()
            ? 0
            : UPDATE_FUNCTION.matcher(function).matches() ? 1 : arguments.size();
    for (int index = 0; index < arguments.size(); index++) {
      Set<String> argumentNames = names;
      if (index > firstKeyIndex && (index - firstKeyIndex) % 2 == 1) {
        argumentNames = new LinkedHashSet<>(lineage.findPathSources(arguments.get(index - 1)));
        argumentNames.addAll(names);
      } else if (index >= firstKeyIndex || (index > 0 && FORMAT_FUNCTIONS.contains(function))) {
        argumentNames = Set.of();
      } else if (index < 2 && arguments.size() > 1 && COMPARISON_FUNCTIONS.contains(function)) {
        argumentNames = new LinkedHashSet<>(lineage.findSources(arguments.get(1 - index)));
        argumentNames.addAll(names);
      }
      Set<String> ownNames = findArgumentNames(function, arguments, index);
      if (!ownNames.isEmpty()) {
        argumentNames = new LinkedHashSet<>(argumentNames);
        argumentNames.addAll(ownNames);
      }
      visitTerms(arguments.get(index), argumentNames, Set.of());
    }
  }

  /** Names a cipher's key, and a value that a function searches for at the paths that follow it. */
  private Set<String> findArgumentNames(
      String function, List<List<TemplateNode>> arguments, int index) {
    if (CIPHER_FUNCTION.matcher(function).matches()) {
      boolean key = index == 1 || (index == 2 && function.startsWith("pgp_pub_decrypt"));
      return key ? Set.of(SqlRedaction.SECRET_NAME) : Set.of();
    }
    Set<String> names = new LinkedHashSet<>();
    if ((index == 1 && function.equals("json_contains"))
        || (index == 2 && function.equals("json_search"))) {
      names.addAll(lineage.findSources(arguments.get(0)));
      arguments
          .subList(index + 1, arguments.size())
          .forEach(path -> names.addAll(lineage.findPathSources(path)));
    }
    return names;
  }
}
