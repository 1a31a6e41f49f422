package io.raceproof.stores.redis.model;

import io.raceproof.protocol.codec.ByteWriter;
import io.raceproof.protocol.codec.Bytes;
import io.raceproof.protocol.event.AccessType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The keys that a Lua script uses without declaring them, as far as its text shows them: the first
 * key of each {@code redis.call}, where that concatenates literals, {@code KEYS[n]}, {@code
 * ARGV[n]} and variables that are assigned once. Immutable.
 */
public final class ScriptKeys {
  public static final ScriptKeys NONE = new ScriptKeys(Map.of(), false, false, false);

  private static final int MAX_TERM_COUNT = 16;
  private static final int MAX_DEPTH = 8;

  private static final Pattern COMMENT_OR_STRING =
      Pattern.compile("(?<string>'[^'\\n]*+'|\"[^\"\\n]*+\")|--\\[\\[(?s:.*?)(?:]]|\\z)|--.*+");
  private static final Pattern CALL =
      Pattern.compile(
          "\\b(?:redis|server)\\.p?call\\s*+\\(\\s*+"
              + "(?:['\"](?<name>[\\w.]++)['\"]|[^,()]++)\\s*+,\\s*+");
  private static final Pattern KEYSPACE_CALL =
      Pattern.compile("\\.p?call\\s*+\\(\\s*+['\"](?i:keys|scan|flushdb|flushall)['\"]");
  private static final Pattern DELETING_CALL =
      Pattern.compile(
          "\\.p?call\\s*+\\(\\s*+['\"](?i:del|unlink|p?expire(?:at)?|flushdb|flushall)['\"]");
  private static final Pattern ASSIGNMENT =
      Pattern.compile("(?<![\\w.])(?<!,\\s{0,8})(?<variable>[A-Za-z_]\\w*+)\\s*+=(?!=)\\s*+");
  private static final Pattern KEY_LOOP =
      Pattern.compile("(?<variable>\\b\\w++)\\s++in\\s++i?pairs\\s*+\\(\\s*+KEYS\\s*+\\)");
  private static final Pattern TERM =
      Pattern.compile(
          "(?<cast>tostring\\s*+\\(\\s*+)?(?:'(?<single>[^'\\\\]*+)'|\"(?<double>[^\"\\\\]*+)\""
              + "|(?<table>KEYS|ARGV)\\[\\s*+(?<index>[1-9]\\d{0,5})\\s*+]"
              + "|(?<declared>KEYS\\[[^\\]]*+]|(?:table\\.)?unpack\\s*+\\(\\s*+KEYS\\b[^)]*+\\))"
              + "|(?<variable>[A-Za-z_]\\w*+))\\s*+(?<close>\\)\\s*+)?(?<concatenation>\\.\\.\\s*+)?");

  /** What continues an expression in another way than by concatenation. */
  private static final Pattern OPERATOR = Pattern.compile("[-+*/%(\\[.:]|(?:and|or)\\b");

  private enum Source {
    LITERAL,
    KEYS,
    ARGV,
    /** An element of {@code KEYS} whose index the text does not show. */
    ANY_KEY
  }

  /** {@code index} counts from 0. */
  private record Term(Source source, String text, int index) {}

  private static final Term ANY_KEY = new Term(Source.ANY_KEY, "", 0);

  private final Map<List<Term>, AccessType> typesByKey;
  private final boolean hasUnknownKey;
  private final boolean selectsKeys;
  private final boolean deletesKeys;

  private ScriptKeys(
      Map<List<Term>, AccessType> typesByKey,
      boolean hasUnknownKey,
      boolean selectsKeys,
      boolean deletesKeys) {
    this.deletesKeys = deletesKeys;
    this.selectsKeys = selectsKeys;
    this.typesByKey = typesByKey;
    this.hasUnknownKey = hasUnknownKey;
  }

  public static ScriptKeys parseScript(String body) {
    String code = COMMENT_OR_STRING.matcher(body).replaceAll("${string}");
    Parser parser = new Parser(code);
    Map<List<Term>, AccessType> typesByKey = new LinkedHashMap<>();
    boolean hasUnknownKey = false;
    for (Matcher call = CALL.matcher(code); call.find(); ) {
      AccessType type = findAccessType(call.group("name"));
      if (type == null) {
        continue;
      }
      List<Term> terms = parser.parseExpression(call.end(), 0);
      if (terms == null || (terms.size() > 1 && terms.contains(ANY_KEY))) {
        hasUnknownKey = true;
      } else if (terms.size() > 1 || !isDeclared(terms.get(0))) {
        typesByKey.merge(terms, type, (left, right) -> left.isWrite() ? left : right);
      }
    }
    boolean selectsKeys = KEYSPACE_CALL.matcher(code).find();
    return typesByKey.isEmpty() && !hasUnknownKey && !selectsKeys
        ? NONE
        : new ScriptKeys(
            typesByKey, hasUnknownKey, selectsKeys, DELETING_CALL.matcher(code).find());
  }

  /** Whether the script lists or flushes keys, and so may change any. */
  public boolean selectsKeys() {
    return selectsKeys;
  }

  /** Whether the script {@link #selectsKeys}, and deletes or expires some. */
  public boolean deletesSelectedKeys() {
    return selectsKeys && deletesKeys;
  }

  /** Whether the script computes a key in a way that only running it would show. */
  public boolean hasUnknownKey() {
    return hasUnknownKey;
  }

  /** Returns the accesses to the undeclared keys of {@code command}, which runs this script. */
  public List<KeyEffect.Opaque> listEffects(RedisCommand command) {
    if (typesByKey.isEmpty()) {
      return List.of();
    }
    List<Bytes> keys = CommandTable.findKeys(command);
    List<KeyEffect.Opaque> effects = new ArrayList<>();
    typesByKey.forEach(
        (terms, type) -> {
          Bytes key = evaluateKey(terms, keys, command);
          if (key != null
              && !keys.contains(key)
              && !RedissonCommands.isAuxiliaryKey(key.toUtf8())) {
            effects.add(new KeyEffect.Opaque(key, type));
          }
        });
    return effects;
  }

  private static @Nullable Bytes evaluateKey(
      List<Term> terms, List<Bytes> keys, RedisCommand command) {
    ByteWriter key = new ByteWriter(64);
    for (Term term : terms) {
      int index = 2 + term.index + (term.source == Source.ARGV ? keys.size() : 0);
      Bytes part;
      if (term.source == Source.LITERAL) {
        part = Bytes.ofUtf8(term.text);
      } else if (index < command.arguments().size()
          && (term.source == Source.ARGV || term.index < keys.size())) {
        part = command.getArgument(index);
      } else {
        return null;
      }
      key.writeRaw(part.unwrap(), 0, part.length());
    }
    return key.toBytes();
  }

  private static boolean isDeclared(Term term) {
    return term.source == Source.KEYS || term.source == Source.ANY_KEY;
  }

  /**
   * Returns null for a command that accesses no key's content. {@code name} is null if computed.
   */
  private static @Nullable AccessType findAccessType(@Nullable String name) {
    if (name == null) {
      return AccessType.UPDATE;
    }
    AccessType type = CommandTable.findPresumedType(RedisCommand.of(name.toUpperCase(Locale.ROOT)));
    return type == null || !type.isWrite() ? type : AccessType.UPDATE;
  }

  private static final class Parser {
    private static final int REASSIGNED = -1;
    private static final int KEY_LOOP_VARIABLE = -2;

    private final String code;

    /** By variable, the offset of its only value, or one of the constants. */
    private final Map<String, Integer> valueOffsets = new HashMap<>();

    Parser(String code) {
      this.code = code;
      for (Matcher loop = KEY_LOOP.matcher(code); loop.find(); ) {
        valueOffsets.put(loop.group("variable"), KEY_LOOP_VARIABLE);
      }
      for (Matcher assignment = ASSIGNMENT.matcher(code); assignment.find(); ) {
        valueOffsets.merge(
            assignment.group("variable"), assignment.end(), (first, second) -> REASSIGNED);
      }
    }

    /** Returns null unless the expression at {@code offset} is a concatenation of known terms. */
    @Nullable List<Term> parseExpression(int offset, int depth) {
      List<Term> terms = new ArrayList<>();
      Matcher term = TERM.matcher(code);
      for (int start = offset; depth < MAX_DEPTH; start = term.end()) {
        List<Term> expanded =
            term.region(start, code.length()).lookingAt() ? expandTerm(term, depth) : null;
        if (expanded == null || terms.size() + expanded.size() > MAX_TERM_COUNT) {
          return null;
        }
        terms.addAll(expanded);
        boolean closed = term.group("close") != null;
        if (term.group("cast") != null && !closed) {
          return null;
        }
        if (term.group("cast") == null && closed) {
          return terms;
        }
        if (term.group("concatenation") == null) {
          return OPERATOR.matcher(code).region(term.end(), code.length()).lookingAt()
              ? null
              : terms;
        }
      }
      return null;
    }

    private @Nullable List<Term> expandTerm(Matcher term, int depth) {
      if (term.group("table") != null) {
        return List.of(
            new Term(
                Source.valueOf(term.group("table")),
                "",
                Integer.parseInt(term.group("index")) - 1));
      } else if (term.group("declared") != null) {
        return List.of(ANY_KEY);
      } else if (term.group("variable") == null) {
        String text = term.group("single") == null ? term.group("double") : term.group("single");
        return List.of(new Term(Source.LITERAL, text, 0));
      }
      int offset = valueOffsets.getOrDefault(term.group("variable"), REASSIGNED);
      if (offset == KEY_LOOP_VARIABLE) {
        return List.of(ANY_KEY);
      }
      return offset == REASSIGNED ? null : parseExpression(offset, depth + 1);
    }
  }
}
