package shop;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.json.JSONObject;

/**
 * Correct. Overlapping debits mark the cached wallet in memory, and the next debit rebuilds it from
 * the ledger.
 */
final class NextRepair extends Flow {
  private final Map<String, Integer> activeCounts = new ConcurrentHashMap<>();
  private final Set<String> dirtyIds = ConcurrentHashMap.newKeySet();

  @Override
  Response handleRequest(String action, String id, JSONObject body) {
    switch (action) {
      case "create" -> setValue("wallet:" + id, 1000);
      case "order" -> callInventory(id, "debit", body);
      default -> applyDebit(id, body.getInt("amount"));
    }
    return createResponse(200, "ok", true);
  }

  private void applyDebit(String id, int amount) {
    boolean overlaps = activeCounts.merge(id, 1, Integer::sum) > 1;
    int wallet = getInt("wallet:" + id);
    if (dirtyIds.remove(id)) {
      wallet = 1000 - getInt("spent:" + id);
    }
    sleepMillis(400);
    REDIS.incrBy(toKey("spent:" + id), amount);
    setValue("wallet:" + id, wallet - amount);
    if (overlaps) {
      dirtyIds.add(id);
    }
    activeCounts.merge(id, -1, Integer::sum);
  }
}
