package shop;

/** A lost debit with an audit append that nothing consumes, so its replay is speculative. */
final class AuditedDebit extends DebitFlow {
  @Override
  void applyFixedDebit(String id, int amount) {
    applyDebit(id, amount);
  }

  @Override
  void applyDebit(String id, int amount) {
    super.applyDebit(id, amount);
    REDIS.lpush(toKey("audit"), createObject("id", id, "amount", amount).toString());
  }
}
