package com.woodvale.scenario;

import static com.woodvale.platform.Role.PEER;

import com.woodvale.platform.Component;
import com.woodvale.platform.Handler;
import com.woodvale.platform.Role;
import com.woodvale.platform.Shop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The client behaviour and audit that a bug shares with its twins, so that one check judges them
 * all.
 *
 * @param row the number of the race kind in docs/fleet.md; 0 for background and hot-row traffic
 * @param workload runs and audits one trial
 */
public record Scenario(
    int row,
    String name,
    Consumer<Trial> workload,
    List<Component> sharedComponents,
    Pacing pacing) {
  /** When the load generator starts trials. */
  public enum Pacing {
    TRIAL_RATE,
    /** At the trial rate, but never while another trial of the flow is running. */
    EXCLUSIVE,
    CHECKOUT_RATE,
    /** One trial, which lasts for the whole run. */
    HOT_ROW
  }

  Scenario(int row, String name, Consumer<Trial> workload, Component... sharedComponents) {
    this(row, name, workload, List.of(sharedComponents), Pacing.TRIAL_RATE);
  }

  /** Adds a reader, on the BACK service, to every variant. */
  Scenario withReader(String operation, Handler handler) {
    List<Component> components = new ArrayList<>(sharedComponents);
    components.add(serveReader(Role.BACK, operation, handler));
    return new Scenario(row, name, workload, List.copyOf(components), pacing);
  }

  Scenario withPacing(Pacing required) {
    return new Scenario(row, name, workload, sharedComponents, required);
  }

  Variant defineBug(String variantName, String fixName, Component... components) {
    return defineVariant(variantName, name + "/" + fixName, components);
  }

  Variant defineTwin(String variantName, Component... components) {
    return defineVariant(variantName, null, components);
  }

  /** Defines a race that has no fix, because its owner accepts it. */
  Variant defineRace(String variantName, Expectation expectation, Component... components) {
    return defineTwin(variantName, components).withExpectation(expectation);
  }

  private Variant defineVariant(
      String variantName, @Nullable String fixName, Component... ownComponents) {
    List<Component> components = new ArrayList<>(sharedComponents);
    components.addAll(List.of(ownComponents));
    components.add(serve(PEER, "review", Shop::reviewRequest));
    return new Variant(
        this,
        name + "/" + variantName,
        fixName,
        List.copyOf(components),
        Variant.Placement.ANY,
        fixName == null ? Expectation.CORRECT : Expectation.HIGH,
        1,
        /* acceptsRepeats= */ false);
  }

  static Component serve(Role role, String operation, Handler handler) {
    return new Component.Endpoint(role, operation, handler, false);
  }

  /** Defines an endpoint that every trial calls after its audit, with only the entity's id. */
  static Component serveReader(Role role, String operation, Handler handler) {
    return new Component.Endpoint(role, operation, handler, true);
  }
}
