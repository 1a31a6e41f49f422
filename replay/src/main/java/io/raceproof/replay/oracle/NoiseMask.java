package io.raceproof.replay.oracle;

import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.run.Run;
import io.raceproof.protocol.run.RunStep;
import io.raceproof.replay.run.Repetition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Masks the generated values that {@link Repetition}s reveal, whatever their format: order numbers,
 * digests of a time, thread names. One mask serves all runs, so it can only make them more alike.
 * Immutable.
 */
final class NoiseMask {
  static final NoiseMask EMPTY = new NoiseMask(List.of());

  private static final String WORD_CHARACTER = "[^\\s\"',;:=|&?{}\\[\\]()<>\\\\]";

  /** Text between delimiters. A time of day is one word with its date. */
  private static final Pattern WORD =
      Pattern.compile(
          WORD_CHARACTER
              + "++(?:(?<=\\d{4}-\\d\\d-\\d\\d) \\d\\d(?=:))?(?:(?<=\\d\\d):\\d\\d:\\d\\d"
              + WORD_CHARACTER
              + "*+)?");

  private static final Pattern AMOUNT = Pattern.compile("-?\\d{1,9}(?:\\.\\d+)?(?:E-?\\d+)?");
  private static final Pattern DIGITS = Pattern.compile("\\d+");
  private static final Pattern LETTER = Pattern.compile("[A-Za-z]");
  private static final Pattern ADJACENT_IDS =
      Pattern.compile("(?:[^A-Za-z0-9<>]*+<id>)++[^A-Za-z0-9<>]*+");

  /** By word, or by the shape of words that differ only in their digits. */
  private final Map<String, String> replacements = new HashMap<>();

  /**
   * A short number may equal an amount by chance, so it is masked only after one of these names.
   */
  private final Set<String> numberNames = new HashSet<>();

  /** The names of values that are noisy but also carry data. */
  private final Set<String> dataNames = new HashSet<>();

  NoiseMask(List<Repetition> repetitions) {
    Set<String> soloNames = new HashSet<>();
    Set<String> soloTexts = new HashSet<>();

    for (Repetition repetition :
        repetitions.stream()
            .sorted(Comparator.comparing(each -> each.original().actorOrder().size()))
            .toList()) {
      for (Difference difference : listDifferences(repetition)) {
        Word word = difference.word;
        if (repetition.original().actorOrder().size() == 1) {
          soloNames.add(word.name);
          soloTexts.add(word.text);
        }
        // A value that also depends on the other actor carries data, as a balance plus a random
        // bonus does.
        if (!repetition.stateful()
            && soloNames.contains(word.name)
            && !soloTexts.contains(word.text)) {
          dataNames.add(word.name);
        } else {
          addDifference(difference);
        }
      }
    }
  }

  String maskText(String text, Inputs inputs) {
    return maskValue("", text, inputs);
  }

  /** Masks {@code text}, which is stored under {@code name}. */
  String maskValue(String name, String text, Inputs inputs) {
    if (replacements.isEmpty() && numberNames.isEmpty()) {
      return text;
    }
    Iterator<Word> words = splitWords(name, text).iterator();
    return WORD.matcher(text)
        .replaceAll(match -> Matcher.quoteReplacement(maskWord(words.next(), inputs)));
  }

  /** Whether a number that is stored under {@code name} changes between repetitions. */
  boolean isNoisyNumber(String name) {
    return numberNames.contains(findName(name, ""));
  }

  /** Returns the tokens of {@code text} that this mask replaces. */
  Stream<String> streamMaskedTokens(String text, Inputs inputs) {
    Set<String> keptTokens = Text.splitTokens(maskText(text, inputs)).collect(Collectors.toSet());
    return Text.splitTokens(text).filter(token -> !keptTokens.contains(token));
  }

  private String maskWord(Word word, Inputs inputs) {
    if (word.isAmount()) {
      return (numberNames.contains(word.name) && !dataNames.contains(word.name))
          ? ValueMask.ID
          : word.text;
    }
    return replacements.getOrDefault(
        word.text,
        inputs.isPreexisting(word.text)
            ? word.text
            : replacements.getOrDefault(word.getShape(), word.text));
  }

  private void addDifference(Difference difference) {
    Word word = difference.word;
    if (word.isAmount()) {
      numberNames.add(word.name);
      return;
    }
    Set<String> stableTokens =
        difference.alternatives.stream()
            .flatMap(other -> Text.splitTokens(other.text))
            .filter(token -> !Text.containsDigit(token))
            .collect(Collectors.toSet());
    String replacement =
        ADJACENT_IDS
            .matcher(
                Text.replaceTokens(
                    word.text, token -> stableTokens.contains(token) ? token : ValueMask.ID))
            .replaceAll(ValueMask.ID);
    replacements.putIfAbsent(word.text, replacement);
    // A repetition may draw the same small number by chance, as when it runs on the same thread.
    if (difference.alternatives.stream()
        .anyMatch(other -> other.getShape().equals(word.getShape()))) {
      replacements.putIfAbsent(word.getShape(), replacement);
    }
  }

  /**
   * Where the perturbation changed the path, it only explains other digits in a step that both runs
   * take.
   */
  private static List<Difference> listDifferences(Repetition repetition) {
    List<RunStep> steps = repetition.original().steps();
    if (steps.isEmpty()
        || !listSharedCommands(repetition.original(), repetition.perturbed())
            .equals(listSharedCommands(repetition.perturbed(), repetition.original()))) {
      // Another interleaving changes real data too.

      return List.of();
    }
    Map<String, Event> perturbedEvents = new HashMap<>();
    repetition
        .perturbed()
        .steps()
        .forEach(step -> perturbedEvents.put(step.stepKey(), step.event()));
    boolean samePath =
        collectWriteKeys(repetition.original()).equals(collectWriteKeys(repetition.perturbed()));
    ValueMask knownFormats = ValueMask.forEvent(steps.get(0).event(), Set.of());
    List<Difference> differences = new ArrayList<>();
    for (RunStep step : steps) {
      Event other = perturbedEvents.get(step.stepKey());
      if (other != null) {
        streamDifferences(Text.decodeOutput(step.event()), Text.decodeOutput(other), knownFormats)
            .filter(difference -> samePath || Text.containsDigit(difference.word.text))
            .forEach(differences::add);
      }
    }
    if (samePath) {
      // A SQL statement does not name its parameters.
      streamDifferences(
              describeState(repetition.original()),
              describeState(repetition.perturbed()),
              knownFormats)
          .forEach(differences::add);
    }
    return differences;
  }

  private static Stream<Difference> streamDifferences(
      String original, String perturbed, ValueMask knownFormats) {
    if (original.equals(perturbed)) {
      return Stream.empty();
    }
    Function<Word, Word> masking = word -> new Word(word.name, knownFormats.maskText(word.text));
    Map<String, List<Word>> alternativesByName =
        splitWords("", perturbed).stream().collect(Collectors.groupingBy(Word::name));
    Set<Word> perturbedWords =
        alternativesByName.values().stream()
            .flatMap(List::stream)
            .map(masking)
            .collect(Collectors.toSet());
    Set<String> perturbedTexts =
        perturbedWords.stream().map(Word::text).collect(Collectors.toSet());
    return splitWords("", original).stream()
        .filter(
            word ->
                (word.isAmount() && alternativesByName.containsKey(word.name))
                    ? !perturbedWords.contains(masking.apply(word))
                    : !perturbedTexts.contains(masking.apply(word).text))
        .map(word -> new Difference(word, alternativesByName.getOrDefault(word.name, List.of())));
  }

  /** Lists the step keys of the commands of {@code run} that {@code other} also has. */
  private static List<String> listSharedCommands(Run run, Run other) {
    Set<String> otherKeys =
        other.steps().stream().map(RunStep::stepKey).collect(Collectors.toSet());
    return run.steps().stream()
        .filter(step -> step.event().kind() == EventKind.COMMAND)
        .map(RunStep::stepKey)
        .filter(otherKeys::contains)
        .toList();
  }

  private static Set<String> collectWriteKeys(Run run) {
    return StepAccess.listAll(run).stream()
        .filter(StepAccess::isWrite)
        .map(write -> write.step().stepKey())
        .collect(Collectors.toSet());
  }

  private static String describeState(Run run) {
    return run.finalState().entries().stream()
        .flatMap(
            entry ->
                entry.value().elements().stream()
                    .map(
                        element ->
                            entry.key().key()
                                + " "
                                + element.name().toUtf8()
                                + " "
                                + Text.decodeBytes(element.value())))
        .collect(Collectors.joining(" key "));
  }

  private static List<Word> splitWords(String firstName, String text) {
    List<Word> words = new ArrayList<>();
    String name = findName(firstName, "");
    for (Matcher matcher = WORD.matcher(text); matcher.find(); ) {
      words.add(new Word(name, matcher.group()));
      name = findName(matcher.group(), name);
    }
    return words;
  }

  /** A value after a key's id gets another name than that id. */
  private static String findName(String text, String previousName) {
    return Text.splitTokens(text)
        .reduce(
            previousName,
            (name, token) -> Text.containsDigit(token) ? name.replace("#", "") + "#" : token);
  }

  /** {@code name} is the last token without digits before the word, such as its field name. */
  private record Word(String name, String text) {
    boolean isAmount() {
      return AMOUNT.matcher(text).matches();
    }

    String getShape() {
      return LETTER.matcher(text).find()
          ? DIGITS.matcher(text).replaceAll("{}")
          : text.replaceAll("\\d", "{}");
    }
  }

  /**
   * A word of the original run that the perturbed run lacks, and that run's words of the same name.
   */
  private record Difference(Word word, List<Word> alternatives) {}
}
