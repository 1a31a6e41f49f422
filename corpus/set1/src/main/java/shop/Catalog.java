package shop;

import java.util.ArrayList;
import java.util.List;

/** Registers flows under a URL group, with a label and a default service. */
record Catalog(List<Flow> flows, String group, Flow.Label label, Service service) {
  Flow addFlow(String name, String description) {
    Flow flow = new Flow(group, name, label, service, description);
    flows.add(flow);
    return flow;
  }

  static List<Flow> loadFlows() {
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
