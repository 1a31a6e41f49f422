package io.raceproof.oracle.comparison;

import io.raceproof.oracle.outcome.Cell;
import io.raceproof.oracle.outcome.Leaf;
import io.raceproof.oracle.outcome.Messages;
import io.raceproof.oracle.outcome.Observation;
import io.raceproof.oracle.outcome.StepAccess;
import io.raceproof.oracle.outcome.Tokens;
import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.KeyPattern;
import io.raceproof.protocol.event.Resource;
import io.raceproof.protocol.http.HttpHeader;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The values that came into a run, which tell an entity's keys from those that all requests share.
 * Immutable.
 */
public final class Inputs {
  private static final int MIN_DIGEST_LENGTH = 8;
  private static final Pattern PREFIX_OF_NUMBER = Pattern.compile("^[A-Za-z]+(?=\\d{3,}$)");

  /** Makes a word an id, except where {@link KeyPattern} keeps the text, as in a table's name. */
  private static final String ID_MARKER = "0raceproofid";

  private static final Pattern DIGIT = Pattern.compile("[0-9]");
  private static final Pattern LETTER = Pattern.compile("[a-z]");

  private final Observation seed;
  private final Observation suspect;
  private final Set<String> pathParameters;
  private final Set<String> argumentWords;
  private final Set<String> ids = new HashSet<>();

  Inputs(Context context, Observation seed, Observation suspect) {
    this.seed = seed;
    this.suspect = suspect;
    pathParameters = Tokens.collectWords(context.laboratory().findPathParameters().stream());
    List<Event> roots =
        suspect
            .streamEvents()
            .filter(event -> event.kind() == EventKind.ENTRY && event.getPath().depth() == 1)
            .toList();
    argumentWords =
        roots.stream()
            .flatMap(root -> streamArgumentWords(root, pathParameters))
            .collect(Collectors.toSet());
    ids.addAll(argumentWords);
    ids.addAll(collectVariableWords(context.trial().contested().key()));
    // An id that is a word may also be a whole header, or a value that the run reads.
    Set<String> wholeValues =
        Stream.concat(
                roots.stream().flatMap(Inputs::streamHeaderValues),
                seed.streamCells()
                    .filter(
                        cell ->
                            !cell.getKey().key().contains(Objects.toString(seed.getValue(cell))))
                    .map(cell -> Objects.toString(seed.getValue(cell))))
            .collect(Collectors.toSet());
    suspect
        .streamAccesses()
        .flatMap(access -> Tokens.streamWords(KeyPattern.inferPattern(access.getKey().key())))
        .filter(wholeValues::contains)
        .forEach(ids::add);
    Set<String> headerWords =
        Tokens.collectWords(roots.stream().flatMap(Inputs::streamHeaderValues));
    Map<String, Set<Resource>> keysByStoredWord = new HashMap<>();
    seed.streamCells()
        .forEach(
            cell ->
                seed.collectWords(cell)
                    .forEach(
                        word ->
                            keysByStoredWord
                                .computeIfAbsent(word, unused -> new HashSet<>())
                                .add(cell.getKey())));
    suspect
        .streamAccesses()
        .map(StepAccess::getKey)
        .distinct()
        .forEach(
            key ->
                collectVariableWords(key.key()).stream()
                    .filter(
                        word ->
                            headerWords.contains(word)
                                || keysByStoredWord.getOrDefault(word, Set.of()).stream()
                                    .anyMatch(other -> !other.equals(key))
                                || isDigest(word))
                    .forEach(ids::add));
  }

  /** Returns the words of a key or path that its pattern generalizes. */
  public static Set<String> collectVariableWords(String key) {
    Set<String> words = Tokens.collectWords(key);
    words.removeAll(Tokens.collectWords(KeyPattern.inferPattern(key)));
    return words;
  }

  /** Lists the path segments and arguments of a request that may be ids. */
  public static List<String> listIds(Event root) {
    return Stream.concat(
            Arrays.stream(Messages.getPath(root).split("/", -1)),
            Messages.listArguments(root).stream().map(Leaf::value))
        .filter(value -> !collectVariableWords(value).isEmpty())
        .toList();
  }

  /** Returns another id of the same format, for {@code offset} from 1 to 9. */
  public static String alterId(String id, int offset) {
    if (!DIGIT.matcher(id).find()) {
      return LETTER
          .matcher(id)
          .replaceFirst(
              letter -> Character.toString('a' + (letter.group().charAt(0) - 'a' + offset) % 26));
    }
    return DIGIT
        .matcher(id)
        .replaceFirst(
            digit -> Integer.toString((Integer.parseInt(digit.group()) + offset + 8) % 9 + 1));
  }

  /** Returns the ids that select {@code key}. */
  public Set<String> collectIds(Resource key) {
    return Tokens.streamWords(key.key() + " " + key.field())
        // A key may join its prefix and an id with no separator.
        .map(word -> ids.contains(word) ? word : PREFIX_OF_NUMBER.matcher(word).replaceFirst(""))
        .filter(ids::contains)
        .collect(Collectors.toSet());
  }

  /**
   * Returns the whole arguments that occur in {@code key}. Two ids may consist of the same words.
   */
  public Set<String> collectArguments(Resource key) {
    return streamFirstArguments()
        .map(Leaf::value)
        .filter(
            value ->
                Tokens.matchWords(List.of(value)).matcher(key.key() + " " + key.field()).find()
                    && !value.isEmpty())
        .collect(Collectors.toSet());
  }

  public boolean isId(String word) {
    return ids.contains(word);
  }

  /**
   * Whether the cell's name or, for an element, its content names something that the actors work
   * on.
   */
  public boolean belongsToEntity(Cell cell) {
    return cell.isState()
        && (!collectIds(cell.resource()).isEmpty()
            || Tokens.streamWords(cell.path() + " " + Objects.toString(cell.element(), ""))
                .anyMatch(ids::contains));
  }

  /**
   * Whether a query finds the row of {@code cell} by a request's argument in another column than
   * its key. That step also accesses a predicate, which names the column and its value.
   */
  public boolean isSelectedByArgument(Cell cell) {
    List<Set<String>> predicates =
        suspect
            .streamAccesses(cell)
            .map(StepAccess::getEvent)
            .flatMap(event -> event.accesses().stream())
            .filter(access -> !access.resource().withoutField().equals(cell.getKey()))
            .map(access -> Tokens.collectWords(access.resource().key()))
            .toList();
    return seed.streamCells()
        .filter(
            column -> column.getKey().equals(cell.getKey()) && !column.resource().field().isEmpty())
        .anyMatch(
            column -> {
              Set<String> value = Tokens.collectWords(Objects.toString(seed.getValue(column), ""));
              Set<String> name = Tokens.collectWords(column.resource().field());
              return value.stream().anyMatch(argumentWords::contains)
                  && predicates.stream()
                      .anyMatch(words -> words.containsAll(name) && words.containsAll(value));
            });
  }

  /** Returns the words in the request of {@code actor} that no other actor's request has. */
  public Set<String> collectOwnWords(int actor) {
    Set<String> words = collectRequestWords(actor);
    suspect.getRun().actorOrder().stream()
        .filter(other -> other != actor)
        .forEach(other -> words.removeAll(collectRequestWords(other)));
    return words;
  }

  /** Returns the names under which the requests carry {@code word}. */
  public Set<String> collectArgumentNames(String word) {
    return streamFirstArguments()
        .filter(leaf -> leaf.value().equals(word))
        .map(Leaf::getName)
        .collect(Collectors.toSet());
  }

  private Stream<Leaf> streamFirstArguments() {
    return suspect.getRun().actorOrder().stream()
        .limit(1)
        .flatMap(actor -> suspect.getBehavior(actor).findRoot().stream())
        .flatMap(root -> Messages.listArguments(root).stream());
  }

  /**
   * Replaces the ids in {@code key} with placeholders, including those that are words. A word from
   * a header or a stored value counts only in a key without another id, and not as its prefix.
   */
  public String inferPattern(String key) {
    String pattern = inferPattern(key, argumentWords.stream());
    if (pattern.contains(KeyPattern.PLACEHOLDER)) {
      return pattern;
    }
    List<String> words = Tokens.streamWords(key).toList();
    return inferPattern(
        key, words.stream().filter(word -> ids.contains(word) && !word.equals(words.get(0))));
  }

  private static String inferPattern(String key, Stream<String> idWords) {
    return KeyPattern.inferPattern(
            Tokens.replaceWords(
                key.replace(Tokens.NOISE, "0"),
                idWords
                    .distinct()
                    .collect(Collectors.toMap(word -> word, word -> ID_MARKER + word))))
        .replace(ID_MARKER, "");
  }

  private Set<String> collectRequestWords(int actor) {
    return suspect.getBehavior(actor).findRoot().stream()
        .flatMap(
            root ->
                Stream.concat(
                    streamArgumentWords(root, pathParameters),
                    streamHeaderValues(root).flatMap(Tokens::streamWords)))
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  private static Stream<String> streamArgumentWords(Event root, Set<String> pathParameters) {
    String path = Messages.getPath(root);
    Set<String> variableWords = collectVariableWords(path);
    return Stream.concat(
        Tokens.streamWords(path)
            .filter(word -> variableWords.contains(word) || pathParameters.contains(word)),
        Messages.listArguments(root).stream()
            .flatMap(
                leaf ->
                    Tokens.streamWords(
                        leaf.element() ? leaf.value().replaceAll("[\\w.]+=", " ") : leaf.value())));
  }

  private static Stream<String> streamHeaderValues(Event root) {
    return listHeaders(root).stream().map(HttpHeader::value);
  }

  /** Tracing headers identify a transmission, and say nothing about what is requested. */
  public static List<HttpHeader> listHeaders(Event root) {
    return Messages.decodeRequest(root).stream()
        .flatMap(request -> request.headers().stream())
        .filter(
            header ->
                !header
                    .name()
                    .matches(
                        "host|content-length|content-type|accept|date|.*(trace|span|request-id|correlation|raceproof).*"))
        .toList();
  }

  private static boolean isDigest(String word) {
    return word.length() >= MIN_DIGEST_LENGTH
        && word.matches("\\p{XDigit}+")
        && !word.matches("\\d+");
  }

  /** Returns the words in the path parameters, query and body of the request of {@code actor}. */
  public Set<String> collectArgumentWords(int actor) {
    return suspect.getBehavior(actor).findRoot().stream()
        .flatMap(root -> streamArgumentWords(root, pathParameters))
        .collect(Collectors.toSet());
  }
}
