package shop.set3;

import static shop.Flow.Label.ACCEPTED;
import static shop.Flow.Label.BUG;
import static shop.Flow.Label.CORRECT;

import java.util.ArrayList;
import java.util.List;
import shop.Catalog;
import shop.Flow;
import shop.Service;

/** The flows of set 3, with their labels. */
public final class FlowSet {
  private FlowSet() {}

  public static List<Flow> loadFlows() {
    List<Flow> flows = new ArrayList<>();
    GrowthFlows.registerFlows(new Catalog(flows, "growth", CORRECT, Service.STOREFRONT));
    PlatformFlows.registerFlows(new Catalog(flows, "platform", CORRECT, Service.STOREFRONT));
    MarketplaceFlows.registerFlows(new Catalog(flows, "marketplace", CORRECT, Service.ORDERS));
    WarehouseFlows.registerFlows(new Catalog(flows, "wms", CORRECT, Service.INVENTORY));
    SubscriptionFlows.registerFlows(new Catalog(flows, "billing/v2", CORRECT, Service.BILLING));
    AcceptedFlows.registerFlows(new Catalog(flows, "platform", ACCEPTED, Service.STOREFRONT));
    StorefrontBugFlows.registerFlows(new Catalog(flows, "growth", BUG, Service.STOREFRONT));
    BackOfficeBugFlows.registerFlows(new Catalog(flows, "marketplace", BUG, Service.ORDERS));
    return flows;
  }
}
