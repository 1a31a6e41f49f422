package io.raceproof.oracle.outcome;

import io.raceproof.protocol.event.Resource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.ToLongBiFunction;

/** One key, call or response, before it is divided into cells. */
record Item(Cell.Kind kind, Resource key, List<Leaf> leaves) {
  /**
   * Masks what differs between {@code items} and their counterparts among {@code repeated}. The
   * order is kept.
   */
  static List<Item> maskAll(List<Item> items, List<Item> repeated) {
    return maskCounterparts(items, repeated, Item::scoreSimilarity, Item::maskItem);
  }

  /** Adds {@code label} to each masked leaf whose value in {@code original} it selects. */
  Item addLabel(Item original, NoiseLabel label) {
    List<Leaf> labeled = new ArrayList<>(leaves);
    for (int index = 0; index < leaves.size(); index++) {
      Leaf leaf = leaves.get(index);
      if (label.selector().test(original.leaves.get(index).value())
          && leaf.value().contains(Tokens.NOISE)) {
        labeled.set(
            index,
            new Leaf(leaf.field(), leaf.path(), leaf.value() + label.text(), leaf.element()));
      }
    }
    return new Item(kind, key, labeled);
  }

  private Item maskItem(Item other) {
    return new Item(
        kind,
        new Resource(key.store(), Tokens.maskDifferences(key.key(), other.key.key()), ""),
        maskCounterparts(leaves, other.leaves, Item::scoreLeaves, Item::maskLeaf));
  }

  private static Leaf maskLeaf(Leaf leaf, Leaf other) {
    return new Leaf(
        Tokens.maskDifferences(leaf.field(), other.field()),
        Tokens.maskDifferences(leaf.path(), other.path()),
        Tokens.maskDifferences(leaf.value(), other.value()),
        leaf.element());
  }

  /**
   * Pairs equal values first, and each other one with the most similar that is left. A score of 0
   * forbids a pair.
   */
  private static <T> List<T> maskCounterparts(
      List<T> values, List<T> repeated, ToLongBiFunction<T, T> score, BinaryOperator<T> mask) {
    List<T> unpaired = new ArrayList<>(repeated);
    List<Integer> changedIndexes = new ArrayList<>();
    for (int index = 0; index < values.size(); index++) {
      if (!unpaired.remove(values.get(index))) {
        changedIndexes.add(index);
      }
    }
    List<T> masked = new ArrayList<>(values);
    for (int index : changedIndexes) {
      T value = values.get(index);
      unpaired.stream()
          .max(Comparator.comparingLong(other -> score.applyAsLong(value, other)))
          .filter(other -> score.applyAsLong(value, other) > 0)
          .ifPresent(
              other -> {
                unpaired.remove(other);
                masked.set(index, mask.apply(value, other));
              });
    }
    return masked;
  }

  private long scoreSimilarity(Item other) {
    if (kind != other.kind || !key.store().equals(other.key.store())) {
      return 0;
    }
    return (scoreNames(key.key(), other.key.key()) << 32)
        + 1
        + measureSharedWords(Leaf.renderAll(leaves), Leaf.renderAll(other.leaves));
  }

  private static long scoreLeaves(Leaf leaf, Leaf other) {
    return leaf.element() != other.element()
        ? 0
        : (scoreNames(leaf.getName(), other.getName()) << 32)
            + 1
            + measureSharedWords(leaf.value(), other.value());
  }

  private static long scoreNames(String name, String other) {
    return name.equals(other) ? Short.MAX_VALUE : measureSharedWords(name, other);
  }

  private static long measureSharedWords(String text, String other) {
    return Tokens.streamWords(text)
        .filter(Tokens.collectWords(other)::contains)
        .mapToLong(String::length)
        .sum();
  }
}
