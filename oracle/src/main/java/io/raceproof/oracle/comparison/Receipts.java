package io.raceproof.oracle.comparison;

import io.raceproof.oracle.outcome.Leaf;
import io.raceproof.oracle.outcome.Messages;
import io.raceproof.oracle.outcome.OutsideCall;
import io.raceproof.oracle.outcome.Timestamps;
import io.raceproof.oracle.outcome.Tokens;
import io.raceproof.protocol.event.KeyPattern;
import io.raceproof.protocol.run.RunStep;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** Decides from its replies whether a third party performed each of several calls. */
public final class Receipts {
  private static final Pattern ID_NAME = Pattern.compile("(.*[._])?(id|location)|.*I[dD]");
  private static final Pattern PARTY_ID_NAME =
      Pattern.compile("(?i)(.*\\.)?(merchant|account|customer)([._]?id)?");
  private static final Pattern TRANSMISSION_NAME =
      Pattern.compile("(request|attempt|call|trace)s?");
  private static final int MIN_RECEIPT_LENGTH = 8;

  private Receipts() {}

  /**
   * Whether the third party performed each of {@code calls}: the replies have one form, and the
   * effect is declared repeatable or production got a receipt for each.
   */
  public static boolean areSeparateAcceptances(List<OutsideCall> calls) {
    return calls.stream()
                .filter(call -> !call.presumedAccepted())
                .map(Receipts::classifyReply)
                .distinct()
                .count()
            <= 1
        && (Objects.requireNonNull(calls.get(0).effect()).repeatable() || haveOwnReceipts(calls));
  }

  /** Reduces a reply to its structure and words, without its receipt ids and what it echoes. */
  private static List<String> classifyReply(OutsideCall call) {
    Set<String> echoedWords = call.collectArgumentWords();
    return Messages.listResults(call.getEvent()).stream()
        .map(
            leaf ->
                leaf.getName()
                    + (!leaf.field().isEmpty() && !leaf.field().equals("location")
                        ? leaf.value()
                        : Tokens.streamWords(KeyPattern.inferPattern(leaf.value()))
                                .filter(word -> !echoedWords.contains(word))
                                .toList()
                                .toString()
                            + leaf.value().equals("0")))
        .sorted()
        .toList();
  }

  /**
   * Whether production accepted each call, and did not answer them with one and the same receipt.
   * Replies that share an id may differ in the id of their transmission, so only a different
   * outermost {@code id} field outweighs a shared one. A different id of the called resource
   * outweighs only the shared id of a party, such as a merchant.
   */
  private static boolean haveOwnReceipts(List<OutsideCall> calls) {
    List<List<Leaf>> replies =
        calls.stream().map(call -> Messages.listIndexedResults(call.getEvent())).toList();
    Predicate<Leaf> isShared = leaf -> replies.stream().allMatch(reply -> reply.contains(leaf));
    boolean identical = replies.stream().distinct().count() == 1;
    Set<String> echoedWords = calls.get(0).collectArgumentWords();
    Optional<Leaf> ownId =
        replies.get(0).stream()
            .filter(
                leaf ->
                    (isPlainId(leaf) || namesResource(leaf, calls.get(0)))
                        && !echoedWords.contains(leaf.value()))
            .min(
                Comparator.<Leaf>comparingInt(leaf -> leaf.getName().split("\\.", -1).length)
                    .thenComparing(leaf -> !isPlainId(leaf)))
            .filter(isShared.negate());
    return calls.stream().allMatch(call -> call.step().execution() == RunStep.Execution.RECORDED)
        && (ownId.filter(Receipts::isPlainId).isPresent()
            || replies.get(0).stream()
                .filter(isShared)
                .filter(leaf -> identical || mayBeReceipt(leaf))
                .filter(leaf -> ownId.isEmpty() || !PARTY_ID_NAME.matcher(leaf.getName()).matches())
                .flatMap(leaf -> Inputs.collectVariableWords(leaf.value()).stream())
                .allMatch(word -> word.matches("0+|20[0-2]") || echoedWords.contains(word)));
  }

  private static boolean isPlainId(Leaf leaf) {
    return ("." + leaf.getName()).endsWith(".id");
  }

  /** Whether {@code leaf} is named as {@code payment_id} is in a reply from {@code /payments}. */
  private static boolean namesResource(Leaf leaf, OutsideCall call) {
    String resource = normalizeName(Messages.getPath(call.getEvent()).replaceFirst(".*/(?=.)", ""));
    return !TRANSMISSION_NAME.matcher(resource).matches()
        && normalizeName(leaf.getName().replaceFirst(".*\\.", ""))
            .equals(resource.replaceFirst("s$", "") + "id");
  }

  private static String normalizeName(String name) {
    return name.toLowerCase(Locale.ROOT).replaceAll("[^a-z0-9]", "");
  }

  /** Separate charges share their fees, codes and dates too. */
  private static boolean mayBeReceipt(Leaf leaf) {
    return ID_NAME.matcher(leaf.getName()).matches()
        || (leaf.value().length() >= MIN_RECEIPT_LENGTH
            && Timestamps.streamInstants(leaf.value()).findAny().isEmpty()
            && !leaf.field().endsWith("status"));
  }

  /** Whether production's replies to {@code calls} name different receipts. */
  public static boolean areDifferent(List<OutsideCall> calls) {
    return haveOwnReceipts(calls)
        && calls.stream().map(call -> Messages.listResults(call.getEvent())).distinct().count() > 1;
  }
}
