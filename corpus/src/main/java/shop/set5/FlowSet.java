package shop.set5;

import java.util.ArrayList;
import java.util.List;
import shop.Catalog;
import shop.Flow;
import shop.Service;

/** The flows of set 5, with their labels. */
public final class FlowSet {
  private FlowSet() {}

  public static List<Flow> loadFlows() {
    List<Flow> flows = new ArrayList<>();
    CommerceBugFlows.registerFlows(new Catalog(flows, "mall", Flow.Label.BUG, Service.ORDERS));
    FinanceBugFlows.registerFlows(new Catalog(flows, "finance", Flow.Label.BUG, Service.BILLING));
    CommunityBugFlows.registerFlows(
        new Catalog(flows, "community", Flow.Label.BUG, Service.STOREFRONT));
    AcceptedFlows.registerFlows(
        new Catalog(flows, "community", Flow.Label.ACCEPTED, Service.STOREFRONT));
    CommerceFlows.registerFlows(new Catalog(flows, "mall", Flow.Label.CORRECT, Service.ORDERS));
    BookingFlows.registerFlows(new Catalog(flows, "mall", Flow.Label.CORRECT, Service.INVENTORY));
    FinanceFlows.registerFlows(new Catalog(flows, "finance", Flow.Label.CORRECT, Service.BILLING));
    CommunityFlows.registerFlows(
        new Catalog(flows, "community", Flow.Label.CORRECT, Service.STOREFRONT));
    return flows;
  }
}
