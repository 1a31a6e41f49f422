package io.raceproof.protocol.clock;

import java.util.ArrayList;
import java.util.List;

/**
 * Issues the labels of one task. A label may omit order, and then says so, but never invents it.
 * Thread-safe, because a task's replies can arrive on other threads.
 */
public final class TaskClock {
  /** Past this many unjoined branches, labels claim no order at all and are inexact. */
  public static final int MAX_UNJOINED_COUNT = 64;

  private static final List<StepPath> ALL_UNJOINED = List.of(StepPath.ROOT);

  private StepPath branch;
  private List<StepPath> unjoined;
  private boolean inexact;
  private int nextStep;

  private TaskClock(Label fork) {
    branch = fork.path();
    unjoined = fork.unjoined();
    inexact = fork.inexact();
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
    boolean capped = unjoined.size() > MAX_UNJOINED_COUNT;
    return new Label(
        branch.appendStep(nextStep), capped ? ALL_UNJOINED : unjoined, inexact || capped);
  }

  /** Takes a step that starts a concurrent branch, such as a call or a submitted task. */
  public synchronized Label forkBranch() {
    Label fork = nextLabel();
    List<StepPath> extended = new ArrayList<>(unjoined);
    extended.add(fork.path());
    unjoined = List.copyOf(extended);
    return fork;
  }

  /**
   * Returns the label to hand to a joiner while this task continues, as after a response or a latch
   * count-down. The task's later steps move to a branch that the joiner has not joined.
   */
  public synchronized Label releaseLabel() {
    List<StepPath> unjoinedBefore = unjoined;
    Label continuation = forkBranch();
    Label released = peekLabel();
    branch = continuation.path();
    unjoined = unjoinedBefore;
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
    if (last.precedes(new Label(branch.appendStep(nextStep), unjoined, false))) {
      return true;
    }
    if (!unjoined.contains(joinedBranch)
        || last.unjoined().stream().anyMatch(joinedBranch::isInside)) {
      inexact = true;
      return false;
    }
    boolean exact = !last.inexact();
    List<StepPath> merged = new ArrayList<>();
    for (StepPath open : unjoined) {
      if (open.equals(joinedBranch)) {
        for (StepPath inner : last.unjoined()) {
          if (inner.isInside(joinedBranch)) {
            merged.add(inner);
          }
        }
      } else {
        merged.add(open);
        // The joined task may itself have joined an earlier sibling.
        exact &= open.compareTo(joinedBranch) > 0 || last.unjoined().contains(open);
      }
    }
    unjoined = List.copyOf(merged);
    inexact |= !exact;
    return exact;
  }
}
