package shop;

import java.util.List;

/** Registers flows under a URL group, with a label and a default service. */
public record Catalog(List<Flow> flows, String group, Flow.Label label, Service service) {
  public Flow addFlow(String name, String description) {
    Flow flow = new Flow(group, name, label, service, description);
    flows.add(flow);
    return flow;
  }

  public static List<Flow> loadFlows() {
    String number = System.getenv("SHOP_SET");
    return switch (number) {
      case "1" -> shop.set1.FlowSet.loadFlows();
      case "2" -> shop.set2.FlowSet.loadFlows();
      case "3" -> shop.set3.FlowSet.loadFlows();
      case "4" -> shop.set4.FlowSet.loadFlows();
      case "5" -> shop.set5.FlowSet.loadFlows();
      case "6" -> shop.set6.FlowSet.loadFlows();
      case "7" -> shop.set7.FlowSet.loadFlows();
      case "8" -> shop.set8.FlowSet.loadFlows();
      case "9" -> shop.set9.FlowSet.loadFlows();
      default -> throw new IllegalArgumentException("SHOP_SET is " + number + "; expected 1 to 9");
    };
  }
}
