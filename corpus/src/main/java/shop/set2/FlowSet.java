package shop.set2;

import java.util.ArrayList;
import java.util.List;
import shop.Catalog;
import shop.Flow;
import shop.Service;

/** The flows of set 2, with their labels. */
public final class FlowSet {
  private FlowSet() {}

  public static List<Flow> loadFlows() {
    List<Flow> flows = new ArrayList<>();
    MerchandisingFlows.registerFlows(
        new Catalog(flows, "api/merchandising", Flow.Label.CORRECT, Service.STOREFRONT));
    IdentityFlows.registerFlows(
        new Catalog(flows, "api/identity", Flow.Label.CORRECT, Service.STOREFRONT));
    FulfillmentFlows.registerFlows(
        new Catalog(flows, "api/fulfillment", Flow.Label.CORRECT, Service.INVENTORY));
    CheckoutFlows.registerFlows(
        new Catalog(flows, "api/checkout", Flow.Label.CORRECT, Service.ORDERS));
    TreasuryFlows.registerFlows(
        new Catalog(flows, "api/treasury", Flow.Label.CORRECT, Service.BILLING));
    AcceptedFlows.registerFlows(
        new Catalog(flows, "api/engagement", Flow.Label.ACCEPTED, Service.STOREFRONT));
    CustomerBugFlows.registerFlows(
        new Catalog(flows, "api/customers", Flow.Label.BUG, Service.ORDERS));
    OperationsBugFlows.registerFlows(
        new Catalog(flows, "api/operations", Flow.Label.BUG, Service.INVENTORY));
    return flows;
  }
}
