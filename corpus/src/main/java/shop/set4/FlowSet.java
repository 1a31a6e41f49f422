package shop.set4;

import java.util.ArrayList;
import java.util.List;
import shop.Catalog;
import shop.Flow;
import shop.Service;

/** The flows of set 4, with their labels. */
public final class FlowSet {
  private FlowSet() {}

  public static List<Flow> loadFlows() {
    List<Flow> flows = new ArrayList<>();
    AcceptedFlows.registerFlows(
        new Catalog(flows, "operations", Flow.Label.ACCEPTED, Service.ORDERS));
    AsyncBugFlows.registerFlows(new Catalog(flows, "operations", Flow.Label.BUG, Service.ORDERS));
    AsyncFlows.registerFlows(new Catalog(flows, "operations", Flow.Label.CORRECT, Service.ORDERS));
    CacheFlows.registerFlows(new Catalog(flows, "accounts", Flow.Label.CORRECT, Service.ORDERS));
    LockFlows.registerFlows(new Catalog(flows, "accounts", Flow.Label.CORRECT, Service.ORDERS));
    StorageBugFlows.registerFlows(new Catalog(flows, "accounts", Flow.Label.BUG, Service.ORDERS));
    WorkflowBugFlows.registerFlows(new Catalog(flows, "travel", Flow.Label.BUG, Service.ORDERS));
    WorkflowFlows.registerFlows(new Catalog(flows, "travel", Flow.Label.CORRECT, Service.ORDERS));
    return flows;
  }
}
