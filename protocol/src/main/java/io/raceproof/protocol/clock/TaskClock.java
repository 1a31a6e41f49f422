package io.raceproof.protocol.clock;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Issues the labels of one task. A label may omit order, and then says so, but never invents it.
 * Thread-safe, because a task's replies can arrive on other threads.
 */
public final class TaskClock {

  /** In path order. */
  private final List<StepPath> unjoined = new ArrayList<>(0);

  /** The list that labels share until {@code unjoined} changes. */
  private @Nullable List<StepPath> unjoinedSnapshot;

  /** Whether {@code unjoined} lacks branches from before the fork, so that it must stay full. */
  private final boolean truncated;

  private StepPath branch;
  private boolean inexact;
  private int nextStep;

  private TaskClock(Label fork) {
    branch = fork.path();
    addUnjoined(fork.unjoined());
    inexact = fork.inexact();
    truncated = fork.isTruncated();
  }

  /** Starts a trace's root task. Its first label, with step 0, belongs to the root entry. */
  public static TaskClock startRoot() {
    return new TaskClock(Label.of());
  }

  /**
   * Starts the task that {@code fork} forked. In a callee, its first label belongs to the entry.
   */
  public static TaskClock startBranch(Label fork) {
    return new TaskClock(fork);
  }

  public synchronized StepPath getBranch() {
    return branch;
  }

  public synchronized Label nextLabel() {
    Label label = peekLabel();
    nextStep++;
    return label;
  }

  /**
   * Returns the next step's label without taking the step. It follows all that this task has done.
   */
  public synchronized Label peekLabel() {
    if (unjoined.isEmpty()) {
      return new Label(branch.appendStep(nextStep), List.of(), inexact);
    }
    boolean capped = unjoined.size() >= Label.MAX_UNJOINED_COUNT;
    if (unjoinedSnapshot == null) {
      unjoinedSnapshot =
          capped
              ? unjoined.stream().limit(Label.MAX_UNJOINED_COUNT).toList()
              : List.copyOf(unjoined);
    }
    return new Label(branch.appendStep(nextStep), unjoinedSnapshot, inexact || capped);
  }

  /** Takes a step that starts a concurrent branch, such as a call or a submitted task. */
  public synchronized Label forkBranch() {
    Label fork = nextLabel();
    addUnjoined(fork.path());
    unjoinedSnapshot = null;
    return fork;
  }

  /**
   * Returns the label to hand to a joiner while this task continues, as at a latch count-down. The
   * task's later steps move to a branch that the joiner has not joined, and may join later.
   */
  public synchronized Label releaseLabel() {
    StepPath continuation = forkBranch().path();
    Label released = peekLabel();
    unjoined.remove(Collections.binarySearch(unjoined, continuation));
    unjoinedSnapshot = null;
    branch = continuation;
    nextStep = 1;
    return released;
  }

  /**
   * Returns the label for a response. The task's later steps move under {@link
   * StepPath#DETACHED_STEP}, which unlike {@link #releaseLabel} adds nothing to the caller's
   * labels.
   */
  public synchronized Label detachLabel() {
    Label released = peekLabel();
    branch = branch.appendStep(StepPath.DETACHED_STEP);
    nextStep = 1;
    return released;
  }

  /**
   * Orders this task's later steps after the task of {@code joinedBranch}, which ended at {@code
   * last}.
   *
   * @return false if labels cannot express the whole join, so that the caller must record a join
   *     event
   */
  public synchronized boolean joinBranch(StepPath joinedBranch, Label last) {
    int joinedIndex = Collections.binarySearch(unjoined, joinedBranch);
    // A step inside an unjoined branch cannot precede this task's next step.
    if (!(joinedIndex >= 0 && last.path().isInside(joinedBranch)) && last.precedes(peekLabel())) {
      return true;
    }
    List<StepPath> innerBranches =
        last.unjoined().isEmpty()
            ? List.of()
            : last.unjoined().stream().filter(open -> open.isInside(joinedBranch)).toList();
    boolean overflowing =
        innerBranches.size() > 1
            && unjoined.size() + innerBranches.size() > Label.MAX_UNJOINED_COUNT;
    if (truncated || last.isTruncated() || overflowing || joinedIndex < 0) {
      inexact = true;
      return false;
    }
    unjoined.remove(joinedIndex);
    unjoinedSnapshot = null;
    // The joined task may itself have joined an earlier sibling.
    boolean exact = !last.inexact();
    for (int index = joinedIndex - 1; exact && index >= 0; index--) {
      exact = last.findUnjoinedBranch(unjoined.get(index).appendStep(0)).isPresent();
    }
    addUnjoined(innerBranches);
    inexact |= !exact;
    return exact;
  }

  private void addUnjoined(List<StepPath> branches) {
    for (int index = 0; index < branches.size(); index++) {
      addUnjoined(branches.get(index));
    }
  }

  private void addUnjoined(StepPath added) {
    int index = Collections.binarySearch(unjoined, added);
    if (index < 0) {
      unjoined.add(-index - 1, added);
    }
  }
}
