package com.woodvale.sql;

import jakarta.persistence.LockModeType;
import java.util.List;
import java.util.function.LongUnaryOperator;

/** A repository of managed entities, whose changes Hibernate flushes at commit. */
final class EntityRepository extends Repository {
  private final HibernateClient client;

  EntityRepository(HibernateClient client, SqlEngine engine) {
    super(client, engine);
    this.client = client;
  }

  @Override
  public StockItem findStock(long sku, boolean forUpdate) {
    return runQuery("from StockItem where sku = ?1", StockItem.class, sku, forUpdate).get(0);
  }

  @Override
  public void setQuantity(StockItem item, long quantity) {
    item.quantity = quantity;
  }

  @Override
  public void changeVersionedQuantity(long sku, LongUnaryOperator change) {
    VersionedStockItem item =
        runQuery("from VersionedStockItem where sku = ?1", VersionedStockItem.class, sku, false)
            .get(0);
    item.quantity = change.applyAsLong(item.quantity);
  }

  @Override
  public long countOrders(long customerId) {
    return runQuery(
            "select count(o) from CustomerOrder o where customerId = ?1 and status = 'placed'",
            Long.class,
            customerId,
            false)
        .get(0);
  }

  @Override
  public long sumOrders(long customerId) {
    return runQuery(
            "select coalesce(sum(amount), 0) from CustomerOrder where customerId = ?1",
            Long.class,
            customerId,
            false)
        .get(0);
  }

  @Override
  public List<Long> listOrderAmounts(long customerId, boolean forUpdate) {
    return runQuery(
            "from CustomerOrder where customerId = ?1", CustomerOrder.class, customerId, forUpdate)
        .stream()
        .map(order -> order.amount)
        .toList();
  }

  @Override
  public void insertOrder(long customerId, long amount) {
    CustomerOrder order = new CustomerOrder();
    order.customerId = customerId;
    order.amount = amount;
    client.useSession(
        session -> {
          session.persist(order);
          return order;
        });
  }

  private <T> List<T> runQuery(String hql, Class<T> resultType, long parameter, boolean forUpdate) {
    return client.useSession(
        session ->
            session
                .createSelectionQuery(hql, resultType)
                .setParameter(1, parameter)
                .setLockMode(forUpdate ? LockModeType.PESSIMISTIC_WRITE : LockModeType.NONE)
                .getResultList());
  }
}
