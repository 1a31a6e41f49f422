package shop.set9;

import java.util.List;
import shop.Catalog;
import shop.Flow;
import shop.Service;
import shop.set8.ResourceController;
import shop.spring.Controllers;

/** Registers labelled flows under the URL {@code group}, starting in the team's {@code service}. */
public record Team(List<Flow> flows, String group, Service service) {
  Flow addFlow(String name, String description) {
    return new Catalog(flows, group, Labels.getLabel(name), service).addFlow(name, description);
  }

  /** Adds a flow with the endpoints of {@code controller}, including the inherited ones. */
  public Flow addFlow(
      String name, Class<? extends ResourceController<?, ?>> controller, String description) {
    return Controllers.addController(addFlow(name, description), controller)
        .addRoute("POST", "create")
        .addRoute("GET", "show");
  }
}
