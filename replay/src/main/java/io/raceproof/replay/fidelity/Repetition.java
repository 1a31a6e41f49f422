package io.raceproof.replay.fidelity;

import io.raceproof.protocol.event.Event;
import io.raceproof.protocol.run.RunStep;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A recorded command, and the step that repeats it after the same inputs. */
record Repetition(Event recorded, RunStep step) {
  /** The value at {@code index} of a request, in production and in the sandbox. */
  record Argument(Repetition repetition, int index, String recorded, String replayed) {
    boolean isChanged() {
      return !recorded.equals(replayed);
    }

    /** Whether the server looks the value up or compares it, and does not only store it. */
    boolean isTested() {
      return Commands.listTestedValues(repetition.step.event()).contains(replayed);
    }

    /** Returns the index of the step of {@code steps} that sends the same value, or -1. */
    int findIndex(List<RunStep> steps) {
      return IntStream.range(0, steps.size())
          .filter(stepIndex -> steps.get(stepIndex).stepKey().equals(repetition.step.stepKey()))
          .filter(
              stepIndex ->
                  Commands.listArguments(steps.get(stepIndex).event()).stream()
                      .skip(index)
                      .limit(1)
                      .anyMatch(replayed::equals))
          .findFirst()
          .orElse(-1);
    }
  }

  /** Pairs the arguments by position, which needs equal counts. */
  Stream<Argument> streamArguments() {
    List<String> expected = Commands.listArguments(recorded);
    List<String> actual = Commands.listArguments(step.event());
    return IntStream.range(0, expected.size() == actual.size() ? actual.size() : 0)
        .mapToObj(index -> new Argument(this, index, expected.get(index), actual.get(index)));
  }
}
