package com.woodvale.gateway;

import com.woodvale.util.Document;
import com.woodvale.util.Threads;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The third-party payment gateway. Thread-safe.
 *
 * <p>The load generator opens a reference's account before a trial and closes it afterwards. Live
 * traffic therefore never names a closed reference, and a call that does is counted as replayed.
 */
public final class Gateway {
  private final Map<String, Account> openAccounts = new ConcurrentHashMap<>();
  private final AtomicLong replayedCallCount = new AtomicLong();

  public Document handleCall(String path, Document body, @Nullable String idempotencyKey) {
    String reference = body.getText("reference");
    switch (path) {
      case GatewayPaths.OPEN_ACCOUNT -> openAccounts.put(reference, new Account());
      case GatewayPaths.CLOSE_ACCOUNT -> openAccounts.remove(reference);
      case GatewayPaths.READ_TOTALS -> {
        return Document.of("replayed_calls", replayedCallCount.get());
      }
      default -> {
        Account account = openAccounts.get(reference);
        if (account == null) {
          replayedCallCount.incrementAndGet();
          return Document.refuse("reference " + reference + " is not open");
        }
        if (path.equals(GatewayPaths.STATEMENT)) {
          Threads.sleepMillis(account.statementLatencyMillis);
        }
        if (path.equals(GatewayPaths.VERIFICATION)) {
          account.verifications.acquireUninterruptibly();
        }
        return account.applyCall(path, body.getLong("amount"), idempotencyKey);
      }
    }
    return Document.EMPTY;
  }

  private static final class Account {
    private final Map<String, Document> chargesByIdempotencyKey = new HashMap<>();
    private final Map<String, Document> payoutsByIdempotencyKey = new HashMap<>();
    private final Semaphore verifications = new Semaphore(0);
    private volatile long statementLatencyMillis;
    private long payoutCount;
    private long netChargeCount;
    private boolean isLocked;

    synchronized Document applyCall(String path, long amount, @Nullable String idempotencyKey) {
      return switch (path) {
        case GatewayPaths.CHARGE ->
            idempotencyKey == null
                ? createCharge(amount)
                : chargesByIdempotencyKey.computeIfAbsent(
                    idempotencyKey, key -> createCharge(amount));
        case GatewayPaths.CAPTURE ->
            netChargeCount == 0 ? createCharge(amount) : Document.refuse("already captured");
        case GatewayPaths.REFUND -> {
          netChargeCount--;
          yield Document.of("status", "refunded");
        }
        case GatewayPaths.PAYOUT ->
            idempotencyKey == null
                ? createPayout()
                : payoutsByIdempotencyKey.computeIfAbsent(idempotencyKey, key -> createPayout());
        case GatewayPaths.VERIFICATION -> Document.of("status", "verified");
        case GatewayPaths.FINISH_VERIFICATION -> {
          verifications.release();
          yield Document.EMPTY;
        }
        case GatewayPaths.QUOTE, GatewayPaths.STATEMENT -> Document.of("amount", amount / 20 + 3);
        case GatewayPaths.LOCK -> isLocked ? Document.refuse("locked") : setLocked(true);
        case GatewayPaths.UNLOCK -> setLocked(false);
        case GatewayPaths.READ_ACCOUNT ->
            Document.of("net_charges", netChargeCount)
                .with("payouts", payoutCount)
                .with("pending_verifications", verifications.getQueueLength());
        case GatewayPaths.SET_STATEMENT_LATENCY -> {
          statementLatencyMillis = amount;
          yield Document.EMPTY;
        }
        default -> throw new IllegalArgumentException("unknown path " + path);
      };
    }

    private Document createCharge(long amount) {
      netChargeCount++;
      return Document.of("charge", "ch_" + UUID.randomUUID())
          .with("status", "succeeded")
          .with("amount", amount);
    }

    private Document createPayout() {
      payoutCount++;
      return Document.of("payout", "po_" + UUID.randomUUID()).with("status", "succeeded");
    }

    private Document setLocked(boolean locked) {
      isLocked = locked;
      return Document.of("status", locked ? "acquired" : "released");
    }
  }
}
