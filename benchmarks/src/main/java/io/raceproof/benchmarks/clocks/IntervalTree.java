package io.raceproof.benchmarks.clocks;

import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A step function on the unit interval, in normal form: {@code base} is its minimum, and the halves
 * are relative to it. It is an interval tree clock's event tree or, with values 0 and 1, its id
 * tree.
 *
 * @param halves empty for a constant function
 */
record IntervalTree(int base, List<IntervalTree> halves) {
  static final IntervalTree ZERO = new IntervalTree(0, List.of());
  static final IntervalTree ONE = new IntervalTree(1, List.of());

  private static IntervalTree ofHalves(IntervalTree left, IntervalTree right) {
    int minimum = Math.min(left.base, right.base);
    return left.isConstant() && left.equals(right)
        ? left
        : new IntervalTree(
            minimum, List.of(left.addConstant(-minimum), right.addConstant(-minimum)));
  }

  IntervalTree mergeMaximum(IntervalTree other) {
    if (isConstant() && other.isConstant()) {
      return base >= other.base ? this : other;
    }
    return ofHalves(
        getHalf(0).mergeMaximum(other.getHalf(0)), getHalf(1).mergeMaximum(other.getHalf(1)));
  }

  /** Returns part 0 or 1 of this id, which must not be zero. */
  IntervalTree splitId(int part) {
    if (getHalf(0).equals(ZERO)) {
      return ofHalves(ZERO, getHalf(1).splitId(part));
    }
    if (getHalf(1).equals(ZERO)) {
      return ofHalves(getHalf(0).splitId(part), ZERO);
    }
    return part == 0 ? ofHalves(getHalf(0), ZERO) : ofHalves(ZERO, getHalf(1));
  }

  /** Raises this event tree inside {@code id}, preferring a change that simplifies it. */
  IntervalTree recordEvent(IntervalTree id) {
    IntervalTree filled = fillInterval(id);
    return filled.equals(this) ? growInterval(id) : filled;
  }

  int measureIdBits() {
    return isConstant()
        ? 3
        : 2
            + halves.stream()
                .filter(half -> !half.equals(ZERO))
                .mapToInt(IntervalTree::measureIdBits)
                .sum();
  }

  int measureEventBits() {
    // A number has a unary width prefix, and the widths start at 2 bits.
    int numberBits = 2 * (31 - Integer.numberOfLeadingZeros(base + 4));
    return isConstant()
        ? numberBits
        : 3
            + (base == 0 ? 0 : 1 + numberBits)
            + halves.stream()
                .filter(half -> !half.equals(ZERO))
                .mapToInt(IntervalTree::measureEventBits)
                .sum();
  }

  private IntervalTree fillInterval(IntervalTree id) {
    if (isConstant() || id.isConstant()) {
      return id.equals(ONE) ? ZERO.addConstant(getMaximum()) : this;
    }
    IntervalTree left = getHalf(0).fillInterval(id.getHalf(0));
    IntervalTree right = getHalf(1).fillInterval(id.getHalf(1));
    IntervalTree level = ZERO.addConstant(Math.max(left.base, right.base));
    return ofHalves(
        id.getHalf(0).equals(ONE) ? level : left, id.getHalf(1).equals(ONE) ? level : right);
  }

  private IntervalTree growInterval(IntervalTree id) {
    if (id.equals(ONE)) {
      return addConstant(1);
    }
    return IntStream.of(0, 1)
        .filter(index -> !id.getHalf(index).equals(ZERO))
        .mapToObj(
            index -> {
              IntervalTree grown = getHalf(index).growInterval(id.getHalf(index));
              return index == 0 ? ofHalves(grown, getHalf(1)) : ofHalves(getHalf(0), grown);
            })
        .min(Comparator.comparingInt(IntervalTree::measureEventBits))
        .orElseThrow();
  }

  private int getMaximum() {
    return base + halves.stream().mapToInt(IntervalTree::getMaximum).max().orElse(0);
  }

  private IntervalTree getHalf(int index) {
    return isConstant() ? this : halves.get(index).addConstant(base);
  }

  private IntervalTree addConstant(int amount) {
    return new IntervalTree(base + amount, halves);
  }

  private boolean isConstant() {
    return halves.isEmpty();
  }
}
