package io.raceproof.stores.sql.server;

import io.raceproof.stores.sql.model.PostgresClock;
import io.raceproof.stores.sql.model.SqlValue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The SQL that a database runs on a statement's behalf, and that no agent records. Immutable. */
record StoredCode(List<Definition> definitions) {
  /** Comments, and the target of an insert, which depends on none of its rows. */
  private static final Pattern IGNORED_TEXT =
      Pattern.compile("--.*|\\binsert\\s+(?:ignore\\s+)?into\\s+[\\w.\"`]+");

  private static final Pattern ORDER_COMPARISON =
      Pattern.compile("(?i)<(?!>)|(?<![<=>-])>|\\b(?:between|overlaps)\\b");
  private static final Pattern WRITE_KEYWORD = Pattern.compile("(?i)\\b(?:insert|update)\\b");

  enum Kind {
    /** A function or procedure, by its own name. */
    ROUTINE,
    /** A trigger or rule, by the name of its table. */
    TRIGGER,
    /** A row-level security policy that is in force, by the name of its table. */
    POLICY,
    /** A view, by its own name. */
    VIEW
  }

  record Definition(Kind kind, String name, String body, Set<String> words) {}

  /** Each of {@code rows} holds a {@link Kind}, a name and a body. */
  static StoredCode of(List<List<SqlValue>> rows) {
    return new StoredCode(
        rows.stream()
            .map(
                row ->
                    new Definition(
                        Kind.valueOf(row.get(0).text()),
                        row.get(1).text().toLowerCase(Locale.ROOT),
                        row.get(2).text(),
                        splitWords(row.get(2).text())))
            .toList());
  }

  boolean hasTriggers() {
    return definitions.stream().anyMatch(definition -> definition.kind == Kind.TRIGGER);
  }

  static Set<String> splitWords(String sql) {
    return Pattern.compile("\\W+")
        .splitAsStream(IGNORED_TEXT.matcher(sql.toLowerCase(Locale.ROOT)).replaceAll(" "))
        .collect(Collectors.toSet());
  }

  /**
   * Returns the words of the definitions with {@code names}, and of the routines that they call.
   */
  Set<String> collectWords(Kind kind, Set<String> names) {
    return collectReached(listDefinitions(kind, names), Set.of(Kind.ROUTINE)).stream()
        .flatMap(each -> each.words.stream())
        .collect(Collectors.toSet());
  }

  /**
   * Whether PostgreSQL's clock may decide something in the code that {@code statement} reaches.
   * Code that writes and compares nothing only stores a time stamp.
   *
   * @param writtenTables the tables whose triggers it fires
   */
  boolean decidesByClock(String statement, Set<String> writtenTables) {
    Set<String> words = splitWords(statement);
    Set<Kind> namedKinds = Set.of(Kind.ROUTINE, Kind.VIEW, Kind.POLICY);
    List<Definition> direct = new ArrayList<>(listDefinitions(Kind.TRIGGER, writtenTables));
    namedKinds.forEach(kind -> direct.addAll(listDefinitions(kind, words)));
    return collectReached(direct, namedKinds).stream()
        .filter(each -> PostgresClock.namesFunction(each.body))
        .anyMatch(
            each ->
                ORDER_COMPARISON.matcher(each.body).find()
                    || (each.kind != Kind.TRIGGER && !WRITE_KEYWORD.matcher(each.body).find()));
  }

  /** Adds to {@code direct} the definitions of {@code namedKinds} that they name, and so on. */
  private Set<Definition> collectReached(List<Definition> direct, Set<Kind> namedKinds) {
    Set<Definition> reached = new HashSet<>();
    Deque<Definition> pending = new ArrayDeque<>(direct);
    while (!pending.isEmpty()) {
      Definition definition = pending.remove();
      if (reached.add(definition)) {
        namedKinds.forEach(kind -> pending.addAll(listDefinitions(kind, definition.words)));
      }
    }
    return reached;
  }

  /** Returns the query of the only view that has {@code name} in any schema. */
  Optional<String> findView(String name) {
    List<Definition> views = listDefinitions(Kind.VIEW, Set.of(name));
    return views.size() == 1 ? Optional.of(views.get(0).body) : Optional.empty();
  }

  private List<Definition> listDefinitions(Kind kind, Set<String> names) {
    return definitions.stream()
        .filter(each -> each.kind == kind && names.contains(each.name))
        .toList();
  }
}
