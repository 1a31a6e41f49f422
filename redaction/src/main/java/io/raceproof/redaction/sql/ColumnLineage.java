package io.raceproof.redaction.sql;

import static io.raceproof.redaction.sql.TemplateNode.findIndex;
import static io.raceproof.redaction.sql.TemplateNode.getNode;
import static io.raceproof.redaction.sql.TemplateNode.splitNodes;

import io.raceproof.redaction.sql.TemplateNode.Kind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Traces a statement's expressions and result columns to their sources: the columns and JSON paths
 * whose values they may hold. It follows aliases, derived tables, CTEs and set operations.
 */
final class ColumnLineage {
  /** The source of a composite value, as in {@code select u from users u}. */
  static final String WHOLE_ROW = "(*)";

  static final Set<String> COMPARISONS =
      splitWords(
          "= := => <> != < <= > >= <=> ~ !~ ~~ @@ @> <@ && % <-> like ilike rlike regexp similar in"
              + " between is against of");

  private static final Set<String> BRANCH_SEPARATORS = splitWords("union intersect except ;");
  private static final Set<String> LIST_STARTS = splitWords("select returning");
  private static final Set<String> LIST_ENDS = splitWords("from where into order limit having for");
  private static final Set<String> RELATION_PREFIXES =
      splitWords("from join straight_join lateral using as materialized ,");
  private static final Set<String> PATH_OPERATORS = splitWords("-> ->> #> #>> [");

  /** The words before a group whose values do not enter the result. */
  private static final Set<String> OPAQUE_PREFIXES =
      splitWords("count length char_length octet_length exists over filter on");

  private static final Pattern PATH_FUNCTION =
      Pattern.compile("jsonb?_(?:extract|value|query|path_query)\\w*|current_setting");

  /** Marks a source that is a slot, and precedes its index. Such sources stay inside this class. */
  private static final String SLOT_PREFIX = "\0";

  private static final Set<String> FROM_STARTS = splitWords("from join straight_join using");
  private static final Set<String> FROM_ENDS =
      splitWords("select where group having window order limit offset set returning values into");

  /** The words in a FROM clause that may precede a group, and are no function or alias. */
  private static final Set<String> FROM_KEYWORDS =
      splitWords("as on using join straight_join lateral only partition with");

  private final IntFunction<String> slotTexts;
  private final Predicate<String> filter;
  private final Function<String, SchemaNames> catalog;
  private final List<TemplateNode> nodes;
  private final List<Item> outputs;
  private final Set<String> relationNames = new HashSet<>();

  /** Has each column of a nested relation as {@code column} and as {@code relation.column}. */
  private final Map<String, Set<String>> sourcesByAlias = new HashMap<>();

  /** The sources whose position or label is unknown. Any column without an alias may hold them. */
  private final Set<String> unresolvedSources = new LinkedHashSet<>();

  /** An item of a select list. {@code label} is empty if the server chooses it. */
  private record Item(String label, Set<String> sources) {
    boolean isStar() {
      return label.equals("*");
    }
  }

  /** Only names that {@code filter} accepts count as sources. */
  ColumnLineage(
      String template,
      IntFunction<String> slotTexts,
      Predicate<String> filter,
      Function<String, SchemaNames> catalog) {
    this.catalog = catalog;
    this.slotTexts = slotTexts;
    this.filter = filter;
    nodes = TemplateNode.parseTemplate(template);
    outputs = resolveQuery(nodes);
  }

  static Set<String> splitWords(String words) {
    return Set.of(words.split(" ", -1));
  }

  List<TemplateNode> getNodes() {
    return nodes;
  }

  /** Returns the sources of the result column at {@code index} of {@code labels}. */
  Set<String> findOutputSources(List<String> labels, int index) {
    return removeSlots(traceOutput(labels, index));
  }

  private static Set<String> removeSlots(Set<String> sources) {
    Set<String> names = new LinkedHashSet<>(sources);
    names.removeIf(source -> source.startsWith(SLOT_PREFIX));
    return names;
  }

  /** Returns the indexes of the slots for which the word at {@code index} is an alias. */
  List<Integer> listAliasedSlots(List<TemplateNode> expression, int index) {
    return traceWord(expression, index).stream()
        .filter(source -> source.startsWith(SLOT_PREFIX))
        .map(source -> Integer.valueOf(source.substring(SLOT_PREFIX.length())))
        .toList();
  }

  private Set<String> traceOutput(List<String> labels, int index) {
    int firstStar = 0;
    while (firstStar <= index && firstStar < outputs.size() && !outputs.get(firstStar).isStar()) {
      firstStar++;
    }
    int indexFromEnd = outputs.size() - labels.size() + index;
    if (index < firstStar) {
      return outputs.get(index).sources;
    } else if (indexFromEnd > firstStar
        && !hasStar(outputs.subList(indexFromEnd, outputs.size()))) {
      return outputs.get(indexFromEnd).sources;
    }
    String label = labels.get(index).toLowerCase(Locale.ROOT);
    Set<String> sources = new LinkedHashSet<>(findAliasSources("", label));
    for (Item item : outputs.subList(firstStar, Math.max(firstStar, findLastStar()))) {
      if (item.label.isEmpty() || item.label.equals(label)) {
        sources.addAll(item.sources);
      }
    }
    return sources;
  }

  private int findLastStar() {
    int index = outputs.size() - 1;
    while (index >= 0 && !outputs.get(index).isStar()) {
      index--;
    }
    return index;
  }

  /** Returns the sources of the value of {@code expression}. Those of a condition do not count. */
  Set<String> findSources(List<TemplateNode> expression) {
    return removeSlots(traceExpression(expression));
  }

  private Set<String> traceExpression(List<TemplateNode> expression) {
    Set<String> sources = new LinkedHashSet<>();
    int operatorIndex = findIndex(expression, 0, COMPARISONS);
    if (operatorIndex < expression.size()
        && !Set.of(":=", "=>").contains(expression.get(operatorIndex).syntax())) {
      return sources;
    }
    StringBuilder path = new StringBuilder();
    int end = findIndex(expression, 0, Set.of("order"));
    for (int index = 0; index < end; index++) {
      TemplateNode node = expression.get(index);
      TemplateNode previous = getNode(expression, index - 1);
      if (node.kind() == Kind.WORD) {
        sources.addAll(traceWord(expression, index));
      } else if (node.kind() == Kind.GROUP && !OPAQUE_PREFIXES.contains(previous.syntax())) {
        addGroupSources(previous.getIdentifier(), node, sources);
      } else if (node.kind() == Kind.SLOT && PATH_OPERATORS.contains(previous.syntax())) {
        path.append('.').append(getSlotText(node));
        if (!PATH_OPERATORS.contains(getNode(expression, index + 1).syntax())) {
          if (!getNode(expression, index - 2).hasSyntax("array")) {
            addSource(path.toString(), sources);
          }
          path.setLength(0);
        }
      } else if (node.kind() == Kind.SLOT) {
        sources.add(SLOT_PREFIX + node.slotIndex());
      }
    }
    return sources;
  }

  /** Returns the key or path that the slots of {@code expression} spell, if it is a source. */
  Set<String> findPathSources(List<TemplateNode> expression) {
    Set<String> sources = new LinkedHashSet<>();
    addSource(joinSlots(expression), sources);
    return sources;
  }

  private String joinSlots(List<TemplateNode> expression) {
    return expression.stream()
        .map(node -> node.kind() == Kind.SLOT ? getSlotText(node) : joinSlots(node.children()))
        .filter(text -> !text.isEmpty())
        .collect(Collectors.joining("."));
  }

  private String getSlotText(TemplateNode slot) {
    return slotTexts.apply(slot.slotIndex());
  }

  private void addSource(String name, Set<String> sources) {
    if (!name.startsWith(SLOT_PREFIX) && filter.test(name)) {
      sources.add(name);
    }
  }

  private Set<String> traceWord(List<TemplateNode> expression, int index) {
    Set<String> sources = new LinkedHashSet<>();
    String word = expression.get(index).getIdentifier();
    if (getNode(expression, index + 1).hasSyntax(".")) {
      if (getNode(expression, index + 2).hasSyntax("*")) {
        sources.add(WHOLE_ROW);
      }
      return sources;
    }
    boolean qualified = getNode(expression, index - 1).hasSyntax(".");
    addSource(expression.get(index).text(), sources);
    sources.addAll(
        findAliasSources(qualified ? getNode(expression, index - 2).getIdentifier() : "", word));
    if (!qualified && relationNames.contains(word)) {
      sources.add(WHOLE_ROW);
    }
    return sources;
  }

  private Set<String> findAliasSources(String relation, String column) {
    return sourcesByAlias.getOrDefault(
        relation + "." + column, sourcesByAlias.getOrDefault(column, unresolvedSources));
  }

  private void addGroupSources(String function, TemplateNode group, Set<String> sources) {
    List<TemplateNode> children = group.children();
    if (isQuery(children)) {
      resolveQuery(children).forEach(item -> sources.addAll(item.sources));
    } else if (group.hasSyntax("case")) {
      for (List<TemplateNode> branch : splitNodes(children, Set.of("when"))) {
        splitNodes(branch, Set.of("then", "else")).stream()
            .skip(1)
            .forEach(result -> sources.addAll(traceExpression(result)));
      }
    } else {
      group.listElements().forEach(element -> sources.addAll(traceExpression(element)));
      if (PATH_FUNCTION.matcher(function).matches()) {
        sources.addAll(findPathSources(children));
      }
    }
  }

  private static boolean isQuery(List<TemplateNode> query) {
    return findIndex(query, 0, LIST_STARTS) < query.size()
        || findIndex(query, 0, BRANCH_SEPARATORS) < query.size();
  }

  private static boolean hasStar(List<Item> items) {
    return items.stream().anyMatch(Item::isStar);
  }

  /** The branches of a set operation share the labels of the first. */
  private List<Item> resolveQuery(List<TemplateNode> query) {
    List<Item> merged = List.of();
    for (List<TemplateNode> branch : splitNodes(query, BRANCH_SEPARATORS)) {
      List<Item> items = resolveBranch(branch);
      if (merged.isEmpty()) {
        merged = items;
        continue;
      }
      boolean aligned = listStarFlags(merged).equals(listStarFlags(items));
      for (int index = 0; index < items.size(); index++) {
        Set<String> sources = items.get(index).sources;
        if (aligned) {
          merged.get(index).sources.addAll(sources);
        } else if (!sources.isEmpty()) {
          unresolvedSources.addAll(removeSlots(sources));
          merged.forEach(item -> item.sources.addAll(sources));
        }
      }
    }
    return merged;
  }

  private static List<Boolean> listStarFlags(List<Item> items) {
    return items.stream().map(Item::isStar).toList();
  }

  private List<Item> resolveRows(List<TemplateNode> rows) {
    List<Item> items = new ArrayList<>();
    for (TemplateNode row : rows) {
      List<List<TemplateNode>> cells = row.kind() == Kind.GROUP ? row.listElements() : List.of();
      for (int index = 0; index < cells.size(); index++) {
        if (index == items.size()) {
          items.add(new Item("column" + (index + 1), new LinkedHashSet<>()));
        }
        items.get(index).sources.addAll(traceExpression(cells.get(index)));
      }
    }
    return items;
  }

  private List<Item> resolveBranch(List<TemplateNode> branch) {
    if (getNode(branch, 0).hasSyntax("values")) {
      return resolveRows(branch);
    }
    int start = findIndex(branch, 0, Set.of("returning"));
    start = start < branch.size() ? start : findIndex(branch, 0, LIST_STARTS);
    int end = findIndex(branch, start, LIST_ENDS);
    List<Item> parenthesized = List.of();
    boolean inFromClause = false;
    for (int index = 0; index < branch.size(); index++) {
      if (index > start && index < end) {
        continue;
      }
      TemplateNode node = branch.get(index);
      String prefix = getNode(branch, index - 1).syntax();
      boolean relation = RELATION_PREFIXES.contains(prefix);
      inFromClause = FROM_STARTS.contains(prefix) || (inFromClause && !FROM_ENDS.contains(prefix));
      if (inFromClause && relation && !prefix.equals("as") && isName(node)) {
        addNamedRelation(branch, index);
      }
      if (node.kind() == Kind.GROUP && relation) {
        addRelation(branch, index);
      } else if (node.kind() == Kind.GROUP && start == branch.size() && parenthesized.isEmpty()) {
        parenthesized = resolveQuery(node.children());
      } else if (relation || prefix.equals("update") || prefix.equals("into")) {
        int nameIndex = getNode(branch, index + 1).hasSyntax(".") ? index + 2 : index;
        relationNames.add(getNode(branch, nameIndex).getIdentifier());
        relationNames.add(getNode(branch, nameIndex + 1).getIdentifier());
      }
    }
    return start == branch.size()
        ? parenthesized
        : splitNodes(branch.subList(start + 1, end), Set.of(",")).stream()
            .map(this::resolveItem)
            .toList();
  }

  private static boolean isName(TemplateNode node) {
    return node.kind() == Kind.WORD
        && !FROM_KEYWORDS.contains(node.syntax())
        && !FROM_ENDS.contains(node.syntax());
  }

  /** Reads {@code table AS alias (columns)} or {@code function (arguments) AS alias (columns)}. */
  private void addNamedRelation(List<TemplateNode> branch, int start) {
    int nameIndex = getNode(branch, start + 1).hasSyntax(".") ? start + 2 : start;
    String name = getNode(branch, nameIndex).getIdentifier();
    TemplateNode arguments = getNode(branch, nameIndex + 1);
    int aliasIndex = nameIndex + (arguments.kind() == Kind.GROUP ? 2 : 1);
    while (Set.of("with", "ordinality", "as").contains(getNode(branch, aliasIndex).syntax())) {
      aliasIndex++;
    }
    boolean aliased = isName(getNode(branch, aliasIndex));
    String alias = aliased ? branch.get(aliasIndex).getIdentifier() : name;
    List<String> columns = aliased ? listColumns(getNode(branch, aliasIndex + 1)) : List.of();
    if (arguments.kind() == Kind.GROUP) {
      addTableFunction(name, arguments, alias, columns);
    } else if (!columns.isEmpty()) {
      String schema = nameIndex == start ? "" : branch.get(start).getIdentifier();
      Map<Integer, String> names = catalog.apply(schema).columnsByTable().get(name);
      for (int index = 0; index < columns.size(); index++) {
        Set<String> sources = new LinkedHashSet<>();
        addSource(
            names == null ? SqlRedaction.SECRET_NAME : names.getOrDefault(index, ""), sources);
        addAlias(alias, columns.get(index), sources);
      }
    }
  }

  /** Each column of a table function may hold any of its arguments. */
  private void addTableFunction(
      String function, TemplateNode arguments, String alias, List<String> columnList) {
    Set<String> sources = new LinkedHashSet<>();
    addGroupSources(function, arguments, sources);
    List<String> columns = new ArrayList<>(columnList.isEmpty() ? List.of(alias) : columnList);
    if (columnList.isEmpty() && function.startsWith("json")) {
      columns.add("value");
    }
    List<TemplateNode> children = arguments.children();
    int columnsIndex = findIndex(children, 0, Set.of("columns"));
    if (columnsIndex < children.size()) {
      // JSON_TABLE has the path of its rows, and then each column with a path of its own.
      sources.addAll(findPathSources(children.subList(0, columnsIndex)));
      for (List<TemplateNode> column : getNode(children, columnsIndex + 1).listElements()) {
        addAlias(alias, getNode(column, 0).getIdentifier(), findPathSources(column));
      }
      columns.addAll(listColumns(getNode(children, columnsIndex + 1)));
    }
    // Of several arguments, most are options, such as a delimiter or a path.
    Set<String> values = arguments.listElements().size() == 1 ? sources : removeSlots(sources);
    if (!values.isEmpty()) {
      columns.forEach(column -> addAlias(alias, column, values));
    }
  }

  private static List<String> listColumns(TemplateNode columnList) {
    return columnList.kind() == Kind.GROUP
        ? columnList.listElements().stream()
            .map(column -> getNode(column, 0).getIdentifier())
            .toList()
        : List.of();
  }

  /** Reads {@code name (columns) AS (query)} or {@code (query) AS name (columns)}. */
  private void addRelation(List<TemplateNode> branch, int queryIndex) {
    int nameIndex = queryIndex - 1;
    while (Set.of("as", "not", "materialized").contains(getNode(branch, nameIndex).syntax())) {
      nameIndex--;
    }
    if (nameIndex == queryIndex - 1) {
      nameIndex = queryIndex + (getNode(branch, queryIndex + 1).hasSyntax("as") ? 2 : 1);
    } else if (getNode(branch, nameIndex).kind() == Kind.GROUP) {
      nameIndex--;
    }
    String name = getNode(branch, nameIndex).getIdentifier();
    List<String> columns = listColumns(getNode(branch, nameIndex + 1));
    List<Item> items = resolveQuery(branch.get(queryIndex).children());
    relationNames.add(name);
    if (!columns.isEmpty() && hasStar(items)) {
      // The list renames columns that the statement does not name.
      columns.forEach(column -> addAlias(name, column, Set.of(SqlRedaction.SECRET_NAME)));
    }
    for (int index = 0; index < items.size(); index++) {
      Item item = items.get(index);
      String label = index < columns.size() ? columns.get(index) : item.label;
      if (label.isEmpty()) {
        unresolvedSources.addAll(removeSlots(item.sources));
      } else {
        addAlias(name, label, item.sources);
      }
    }
  }

  private void addAlias(String relation, String column, Set<String> sources) {
    for (String alias : List.of(column, relation + "." + column)) {
      sourcesByAlias.computeIfAbsent(alias, unused -> new LinkedHashSet<>()).addAll(sources);
    }
  }

  private Item resolveItem(List<TemplateNode> item) {
    TemplateNode last = getNode(item, item.size() - 1);
    TemplateNode previous = getNode(item, item.size() - 2);
    if (last.hasSyntax("*")) {
      return new Item("*", new LinkedHashSet<>());
    } else if (item.size() == 1
        || Set.of(".", "distinct", "all").contains(previous.syntax())
        || getNode(item, item.size() - 3).hasSyntax("on")) {
      return new Item(last.getIdentifier(), traceExpression(item));
    } else if (last.kind() != Kind.WORD
        || (previous.kind() == Kind.SYMBOL && !previous.hasSyntax("]"))) {
      return new Item("", traceExpression(item));
    }
    Set<String> sources = traceExpression(item.subList(0, item.size() - 1));
    addSource(last.text(), sources);
    return new Item(last.getIdentifier(), sources);
  }
}
