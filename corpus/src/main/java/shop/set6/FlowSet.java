package shop.set6;

import java.util.ArrayList;
import java.util.List;
import shop.Catalog;
import shop.Flow;
import shop.Service;

/** The flows of set 6, with their labels. */
public final class FlowSet {
  private FlowSet() {}

  public static List<Flow> loadFlows() {
    List<Flow> flows = new ArrayList<>();
    AcceptedFlows.registerFlows(new Catalog(flows, "retail", Flow.Label.ACCEPTED, Service.ORDERS));
    RedisBugFlows.registerFlows(new Catalog(flows, "retail", Flow.Label.BUG, Service.ORDERS));
    RedisConvergenceFlows.registerFlows(
        new Catalog(flows, "retail", Flow.Label.CORRECT, Service.ORDERS));
    RedisSagaFlows.registerFlows(new Catalog(flows, "retail", Flow.Label.CORRECT, Service.ORDERS));
    SqlBugFlows.registerFlows(new Catalog(flows, "retail", Flow.Label.BUG, Service.ORDERS));
    SqlConvergenceFlows.registerFlows(
        new Catalog(flows, "retail", Flow.Label.CORRECT, Service.ORDERS));
    SqlSagaFlows.registerFlows(new Catalog(flows, "retail", Flow.Label.CORRECT, Service.ORDERS));
    return flows;
  }
}
