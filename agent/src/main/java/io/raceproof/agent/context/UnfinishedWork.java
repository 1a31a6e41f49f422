package io.raceproof.agent.context;

import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.event.EventKind;
import io.raceproof.protocol.event.WorkMarker;
import org.jspecify.annotations.Nullable;

/**
 * Counts an entry's running calls and the forked tasks that are certain to run. While any outlive
 * its task and its response, {@link WorkMarker}s make a candidate wait for them. Thread-safe.
 */
final class UnfinishedWork {
  private static final int MAX_MARKER_COUNT = 32;

  private final EntryScope scope;
  private int workCount;

  /** Odd between a {@link WorkMarker#BEGIN} and its end. */
  private int markerCount;

  /** The last step of the entry's task. Markers lie below it, so that they shift no other step. */
  private @Nullable Label lastStep;

  UnfinishedWork(EntryScope scope) {
    this.scope = scope;
  }

  /** The task may yet turn out to be conditional, so it starts no marker. */
  synchronized void addTask() {
    workCount++;
  }

  void addCall() {
    updateMarker(1);
  }

  void removeWork() {
    updateMarker(-1);
  }

  void endEntryTask(Label last) {
    synchronized (this) {
      lastStep = last;
    }
    updateMarker(0);
  }

  void noteResponse() {
    updateMarker(0);
  }

  private void updateMarker(int addedCount) {
    Label label;
    WorkMarker marker;
    synchronized (this) {
      workCount += addedCount;
      boolean begun = markerCount % 2 == 1;
      if (lastStep == null
          || begun == (workCount > 0)
          || markerCount == MAX_MARKER_COUNT
          || !scope.isDetached()
          || AgentRuntime.getBackend().isReplay()) {
        return;
      }
      marker = begun ? WorkMarker.END : WorkMarker.BEGIN;
      label =
          new Label(
              lastStep.path().appendStep(++markerCount), lastStep.unjoined(), lastStep.inexact());
    }
    Step step = Step.start(scope, label, scope.getSite());
    step.emitEvent(EventKind.VALUES, step.startMicros(), new EventContent(marker.toOperation()));
  }
}
