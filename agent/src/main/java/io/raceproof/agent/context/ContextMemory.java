package io.raceproof.agent.context;

import io.raceproof.agent.memory.SampledAccount;
import org.jspecify.annotations.Nullable;

/**
 * Charges the budget for the contexts in a service's subscribers, publishers and coroutines. Once
 * their shared account is full, only a request that is still open gets more, from its own account.
 * Thread-safe.
 */
public final class ContextMemory {
  private static final SampledAccount ACCOUNT =
      new SampledAccount(Runtime.getRuntime().maxMemory() / 32);

  private ContextMemory() {}

  /**
   * Returns false if the caller must discard the new {@code member}.
   *
   * @param owner the context whose request the member does not outlive, if any
   */
  public static boolean tryAddMember(
      SampledAccount.Member member, int bytes, @Nullable AsyncContext owner) {
    if (ACCOUNT.isFull()) {
      return owner != null && owner.tryChargeRequest(bytes);
    }
    // A run in a sandbox must not depend on earlier ones.
    if (!AgentRuntime.getBackend().isReplay()) {
      ACCOUNT.addMember(member, bytes);
    }
    return true;
  }

  public static void updateBalance() {
    ACCOUNT.updateBalance();
  }
}
