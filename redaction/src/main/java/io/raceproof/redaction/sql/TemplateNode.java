package io.raceproof.redaction.sql;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/**
 * A token of a template, or the tokens inside parentheses or a CASE. Any text parses, in linear
 * time, so redaction also covers statements that have no model.
 *
 * @param text a word without its quotes
 * @param syntax a symbol, a group's opening token, or a word that may be a keyword, in lower case
 */
record TemplateNode(
    Kind kind, String text, String syntax, int slotIndex, List<TemplateNode> children) {
  /** Bounds recursion. The tokens of deeper groups become children of the group at this depth. */
  private static final int MAX_DEPTH = 48;

  private static final String OPERATOR_CHARACTERS = "<>=!~@#-|&:";
  private static final Set<String> SEARCH_MODES = Set.of("boolean", "natural");
  private static final TemplateNode ABSENT = createToken(Kind.SYMBOL, "", "");

  enum Kind {
    WORD,
    SLOT,
    SYMBOL,
    GROUP
  }

  static List<TemplateNode> parseTemplate(String template) {
    TemplateNode root = new TemplateNode(Kind.GROUP, "", "", -1, new ArrayList<>());
    Deque<TemplateNode> groups = new ArrayDeque<>(List.of(root));
    for (TemplateNode token : listTokens(template)) {
      TemplateNode parent = groups.element();
      if (token.hasSyntax("(") || token.hasSyntax("case")) {
        boolean nested = groups.size() < MAX_DEPTH;
        groups.push(
            new TemplateNode(
                Kind.GROUP, "", token.syntax, -1, nested ? new ArrayList<>() : parent.children));
        if (nested) {
          parent.children.add(groups.element());
        }
      } else if ((token.hasSyntax(")") && groups.size() > 1)
          || (token.hasSyntax("end") && parent.hasSyntax("case"))) {
        groups.pop();
      } else {
        parent.children.add(token);
      }
    }
    return root.children;
  }

  private static List<TemplateNode> listTokens(String template) {
    List<TemplateNode> tokens = new ArrayList<>();
    int slotCount = 0;
    int end = 0;
    while (end < template.length()) {
      int start = end++;
      char first = template.charAt(start);
      if (first == '?') {
        tokens.add(new TemplateNode(Kind.SLOT, "", "?", slotCount++, List.of()));
      } else if ((first == '"' || first == '`') && template.indexOf(first, end) >= 0) {
        end = template.indexOf(first, end) + 1;
        tokens.add(createToken(Kind.WORD, template.substring(start + 1, end - 1), ""));
      } else if (Character.isJavaIdentifierPart(first)) {
        while (end < template.length() && Character.isJavaIdentifierPart(template.charAt(end))) {
          end++;
        }
        String word = template.substring(start, end);
        boolean qualified = template.startsWith(".", start - 1);
        tokens.add(createToken(Kind.WORD, word, qualified ? "" : word.toLowerCase(Locale.ROOT)));
      } else if (first != ' ' && first != '\'') {
        while (end < template.length()
            && OPERATOR_CHARACTERS.indexOf(first) >= 0
            && OPERATOR_CHARACTERS.indexOf(template.charAt(end)) >= 0) {
          end++;
        }
        tokens.add(createToken(Kind.SYMBOL, "", template.substring(start, end)));
      }
    }
    return tokens;
  }

  private static TemplateNode createToken(Kind kind, String text, String syntax) {
    return new TemplateNode(kind, text, syntax, -1, List.of());
  }

  /** Returns an empty symbol if {@code index} is out of bounds. */
  static TemplateNode getNode(List<TemplateNode> nodes, int index) {
    return index >= 0 && index < nodes.size() ? nodes.get(index) : ABSENT;
  }

  /** Returns the first index from {@code start} with one of {@code syntaxes}, or else the size. */
  static int findIndex(List<TemplateNode> nodes, int start, Set<String> syntaxes) {
    int index = Math.min(start, nodes.size());
    while (index < nodes.size() && !matchesAny(nodes, index, syntaxes)) {
      index++;
    }
    return index;
  }

  /** {@code IS DISTINCT FROM} starts no clause, and {@code IN BOOLEAN MODE} is no comparison. */
  private static boolean matchesAny(List<TemplateNode> nodes, int index, Set<String> syntaxes) {
    TemplateNode node = nodes.get(index);
    return syntaxes.contains(node.syntax)
        && !(node.hasSyntax("from") && getNode(nodes, index - 1).hasSyntax("distinct"))
        && !(node.hasSyntax("in") && SEARCH_MODES.contains(getNode(nodes, index + 1).syntax));
  }

  static List<List<TemplateNode>> splitNodes(List<TemplateNode> nodes, Set<String> separators) {
    List<List<TemplateNode>> parts = new ArrayList<>();
    for (int start = 0; start <= nodes.size(); ) {
      int end = findIndex(nodes, start, separators);
      parts.add(nodes.subList(start, end));
      start = end + 1;
    }
    return parts;
  }

  /** Returns the comma-separated parts of this group. */
  List<List<TemplateNode>> listElements() {
    return splitNodes(children, Set.of(","));
  }

  boolean hasSyntax(String expected) {
    return syntax.equals(expected);
  }

  /** Returns a word in lower case, and an empty string for any other node. */
  String getIdentifier() {
    return text.toLowerCase(Locale.ROOT);
  }
}
