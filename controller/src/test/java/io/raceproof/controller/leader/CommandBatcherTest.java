package io.raceproof.controller.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.raceproof.controller.raft.Consensus;
import io.raceproof.controller.state.SignatureTable;
import io.raceproof.controller.state.StateCommand;
import io.raceproof.protocol.witness.ConflictSummary;
import io.raceproof.protocol.witness.Witness;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class CommandBatcherTest implements Consensus {
  private static final int CALLER_COUNT = 10;

  private final TestLeader leader = new TestLeader();
  private final CommandBatcher batcher = new CommandBatcher(this);
  private final Semaphore commitPermits = new Semaphore(0);

  @Test
  void commandsThatWaitShareOneLogEntry() throws InterruptedException, ExecutionException {
    leader.log.clear();
    List<FutureTask<Boolean>> calls = startCalls();
    commitPermits.release(CALLER_COUNT);

    for (FutureTask<Boolean> call : calls) {
      assertThat(call.get()).as("the command was applied when its call returned").isTrue();
    }
    assertThat(leader.log).hasSize(2);
  }

  @Test
  void failedCommitFailsEveryWaitingCallButNoLaterOne() throws IOException, InterruptedException {
    leader.rejectsCommands = true;
    List<FutureTask<Boolean>> calls = startCalls();
    commitPermits.release(CALLER_COUNT);

    for (FutureTask<Boolean> call : calls) {
      assertThatThrownBy(call::get)
          .hasCauseInstanceOf(IOException.class)
          .hasMessageContaining("no majority");
    }
    leader.rejectsCommands = false;
    assertThat(markIncomplete(100)).isTrue();
  }

  /** Returns once the first call waits for its commit, and the others for their turn. */
  private List<FutureTask<Boolean>> startCalls() throws InterruptedException {
    List<FutureTask<Boolean>> calls = new ArrayList<>();
    for (int index = 1; index <= CALLER_COUNT; index++) {
      long signature = index;
      FutureTask<Boolean> call = new FutureTask<>(() -> markIncomplete(signature));
      Thread thread = new Thread(call);
      thread.start();
      while (thread.getState() != Thread.State.WAITING) {
        Thread.sleep(1);
      }
      calls.add(call);
    }
    return calls;
  }

  private boolean markIncomplete(long signature) throws IOException {
    Witness witness = Samples.createAnomaly(signature);
    ConflictSummary conflict =
        ConflictSummary.of(Samples.createCandidate(witness, Samples.SERVICE, "build-1"));
    batcher.submitCommand(
        new StateCommand.MarkIncomplete(witness, conflict, "a gap", leader.now).encode());
    return new StateAccess(this, leader.state, leader.blobs, () -> leader.now)
        .callLocked(
            state ->
                state
                    .getSignatures()
                    .findHistory(SignatureTable.getId(witness.signature()))
                    .isPresent());
  }

  @Override
  public String getNodeId() {
    return leader.getNodeId();
  }

  @Override
  public void submitCommand(byte[] command) throws IOException {
    commitPermits.acquireUninterruptibly();
    leader.submitCommand(command);
  }

  @Override
  public void awaitReadIndex() {}
}
