package io.raceproof.controller.state;

import io.raceproof.controller.state.StateCommand.MarkIncomplete;
import io.raceproof.protocol.witness.Witness;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * One signature's classes that had an incomplete candidate and no verdict since. It is empty before
 * {@link StateCommand.UpgradeFormat}.
 */
@Stored
final class IncompleteClasses {
  private static final int MAX_MARK_COUNT = 3;

  /** {@code traceIds} is empty if several occurrences of the class were incomplete. */
  private record Entry(WitnessClass witnessClass, List<Long> traceIds) {
    static Entry of(Witness witness) {
      return new Entry(
          WitnessClass.of(witness), List.of(witness.first().traceId(), witness.second().traceId()));
    }
  }

  private final List<Entry> entries = new ArrayList<>();

  /** The details of a few entries: the strongest anomaly first, then the newest. */
  private final List<MarkIncomplete> marks = new ArrayList<>();

  /** Whether an access was unpaired or {@link #entries} was full. No verdict resets it. */
  private boolean hasUnknownClass;

  /** Returns an empty list only if no class is incomplete. */
  List<MarkIncomplete> listMarks() {
    return List.copyOf(marks);
  }

  void copyTo(IncompleteClasses empty) {
    empty.entries.addAll(entries);
    empty.marks.addAll(marks);
    empty.hasUnknownClass = hasUnknownClass;
  }

  /** Whether the finding stays incomplete until the class of {@code witness} has a verdict. */
  boolean containsClass(Witness witness) {
    return hasUnknownClass || entries.stream().anyMatch(matchClass(witness));
  }

  void addMark(MarkIncomplete mark) {
    Witness witness = mark.witness();
    Entry added = Entry.of(witness);
    if (!entries.contains(added)) {
      boolean repeated = entries.removeIf(matchClass(witness));
      if (witness.isUnpaired() || entries.size() == SignatureHistory.MAX_CLASSES) {
        hasUnknownClass = true;
      } else {
        entries.add(repeated ? new Entry(added.witnessClass(), List.of()) : added);
      }
    }
    // A candidate whose traces are gone says less than the ones that are stored.
    if (marks.isEmpty() || hasResources(mark)) {
      marks.removeIf(stored -> hasSameClass(stored, witness) || !hasResources(stored));
      marks.add(0, mark);
      marks.sort(Comparator.comparing(stored -> stored.witness().anomaly()));
      marks.subList(Math.min(MAX_MARK_COUNT, marks.size()), marks.size()).clear();
    }
  }

  /** Removes the class of the complete {@code witness} if only that occurrence was incomplete. */
  void removeOccurrence(Witness witness) {
    removeEntry(witness, Entry.of(witness)::equals);
  }

  /**
   * Removes the class that a replay of {@code witness} has tested, unless that occurrence became
   * incomplete while it was queued.
   */
  void removeTestedClass(Witness witness) {
    removeEntry(witness, matchClass(witness).and(Predicate.not(Entry.of(witness)::equals)));
  }

  private void removeEntry(Witness witness, Predicate<Entry> filter) {
    if (!entries.removeIf(filter)) {
      return;
    }
    if (entries.isEmpty() && !hasUnknownClass) {
      marks.clear();
    } else if (marks.size() > 1) {
      marks.removeIf(mark -> hasSameClass(mark, witness));
    }
  }

  private static Predicate<Entry> matchClass(Witness witness) {
    return entry -> entry.witnessClass().equals(WitnessClass.of(witness));
  }

  private static boolean hasSameClass(MarkIncomplete mark, Witness witness) {
    return WitnessClass.of(mark.witness()).equals(WitnessClass.of(witness));
  }

  private static boolean hasResources(MarkIncomplete mark) {
    return !mark.conflict().resources().isEmpty();
  }
}
