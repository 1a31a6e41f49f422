package io.raceproof.controller.state;

import java.util.ArrayList;
import java.util.List;

/** One signature's classes that the leader has deferred or shed, and that have no verdict since. */
@Stored
final class UntestedMarks {
  private final List<WitnessClass> classes = new ArrayList<>();

  /** Whether {@link #classes} was full. No verdict resets it. */
  private boolean hasUnlistedClass;

  UntestedMarks copyMarks() {
    UntestedMarks copy = new UntestedMarks();
    copy.classes.addAll(classes);
    copy.hasUnlistedClass = hasUnlistedClass;
    return copy;
  }

  boolean isEmpty() {
    return classes.isEmpty() && !hasUnlistedClass;
  }

  int countClasses() {
    return classes.size();
  }

  /** Whether the signature cannot be refuted before {@code witnessClass} has a verdict. */
  boolean containsClass(WitnessClass witnessClass) {
    return hasUnlistedClass || classes.contains(witnessClass);
  }

  void addClass(WitnessClass witnessClass) {
    if (classes.contains(witnessClass)) {
      return;
    }
    if (classes.size() < SignatureHistory.MAX_CLASSES) {
      classes.add(witnessClass);
    } else {
      hasUnlistedClass = true;
    }
  }

  void removeClass(WitnessClass witnessClass) {
    classes.remove(witnessClass);
  }

  String describeClasses() {
    return (hasUnlistedClass
            ? "over " + SignatureHistory.MAX_CLASSES
            : String.valueOf(classes.size()))
        + " of its classes had no room in the replay queue, and are replayed if they recur when it is shorter; add sandbox workers";
  }
}
