package shop.set1;

import java.util.ArrayList;
import java.util.List;
import shop.Catalog;
import shop.Flow;
import shop.Service;

/** The flows of set 1, with their labels. */
public final class FlowSet {
  private FlowSet() {}

  public static List<Flow> loadFlows() {
    List<Flow> flows = new ArrayList<>();
    CacheFlows.registerFlows(new Catalog(flows, "catalog", Flow.Label.CORRECT, Service.STOREFRONT));
    AccountFlows.registerFlows(
        new Catalog(flows, "account", Flow.Label.CORRECT, Service.STOREFRONT));
    InventoryFlows.registerFlows(
        new Catalog(flows, "warehouse", Flow.Label.CORRECT, Service.INVENTORY));
    OrderFlows.registerFlows(new Catalog(flows, "sales", Flow.Label.CORRECT, Service.ORDERS));
    PaymentFlows.registerFlows(new Catalog(flows, "finance", Flow.Label.CORRECT, Service.BILLING));
    AcceptedFlows.registerFlows(
        new Catalog(flows, "site", Flow.Label.ACCEPTED, Service.STOREFRONT));
    RedisBugFlows.registerFlows(new Catalog(flows, "store", Flow.Label.BUG, Service.INVENTORY));
    SqlBugFlows.registerFlows(new Catalog(flows, "backoffice", Flow.Label.BUG, Service.ORDERS));
    return flows;
  }
}
