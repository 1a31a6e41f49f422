package io.raceproof.benchmarks.clocks;

import io.raceproof.protocol.clock.Label;
import io.raceproof.protocol.clock.TaskClock;
import io.raceproof.protocol.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/** The product's fork-join labels. */
final class LabelScheme implements ClockScheme<TaskClock, Label> {
  private final boolean listsContinuations;

  /** With {@code listsContinuations}, a response lists the work after it as an unjoined branch. */
  LabelScheme(boolean listsContinuations) {
    this.listsContinuations = listsContinuations;
  }

  @Override
  public TaskClock startTask(int serviceIndex, @Nullable Label request) {
    TaskClock clock = request == null ? TaskClock.startRoot() : TaskClock.startBranch(request);
    clock.nextLabel();
    return clock;
  }

  @Override
  public Label stampAccess(TaskClock task) {
    return task.nextLabel();
  }

  @Override
  public Label stampRequest(TaskClock task) {
    return task.forkBranch();
  }

  @Override
  public Label stampResponse(TaskClock task, boolean continuing) {
    return listsContinuations ? task.releaseLabel() : task.detachLabel();
  }

  @Override
  public void joinResponse(TaskClock task, Label request, Label response) {
    task.joinBranch(request.path(), response);
  }

  @Override
  public boolean precedes(Label earlier, Label later) {
    return earlier.precedes(later);
  }

  @Override
  public int measureBytes(Label stamp) {
    ByteWriter writer = new ByteWriter(32);
    stamp.writeTo(writer);
    return writer.length();
  }
}
