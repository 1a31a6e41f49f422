package shop;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;

/**
 * The wrong fix locks a cached account. Two first requests each load one, and so hold different
 * locks.
 */
final class LazyLock extends GuardedDebit {
  private record Account(String currency, ReentrantLock lock) {}

  private final Map<String, Account> accountsById = new ConcurrentHashMap<>();

  @Override
  Runnable acquireGuard(String id) {
    Account account = accountsById.get(id);
    if (account == null) {
      account = new Account(getValue("currency"), new ReentrantLock());
      sleepMillis(250);
      accountsById.put(id, account);
    }
    account.lock().lock();
    return account.lock()::unlock;
  }
}
