package com.woodvale.scenario;

import static com.woodvale.platform.Role.BACK;
import static com.woodvale.platform.Role.FRONT;
import static com.woodvale.scenario.Scenario.serve;

import com.woodvale.platform.Component.Subscriber;
import com.woodvale.scenario.Trial.Call;
import com.woodvale.scenario.Variant.Placement;
import com.woodvale.shop.Billing;
import com.woodvale.shop.Carts;
import com.woodvale.shop.Customers;
import com.woodvale.shop.Intake;
import com.woodvale.shop.Pages;
import com.woodvale.shop.Sessions;
import com.woodvale.util.Document;
import java.util.List;

/** A customer's sessions, roles, address, handle and expiring cart. */
final class CustomerScenarios {

  private CustomerScenarios() {}

  static List<Variant> defineVariants() {
    var address =
        new Scenario(77, "address", trial -> replaceTwice(trial, "LLEN", "address"))
            .withReader("page", Pages.showList("address"));
    var handle =
        new Scenario(77, "handle", trial -> replaceTwice(trial, "SCARD", "index"))
            .withReader("search", Pages.showSet("index"));
    var cart =
        new Scenario(77, "expiring-cart", CustomerScenarios::addToEmptyCart)
            .withReader("checkout", Billing.chargeItems(Pages.showDocument("cart")));
    var session =
        new Scenario(
                78,
                "session",
                CustomerScenarios::refreshDuringSignOut,
                serve(BACK, "login", Sessions::signIn),
                serve(BACK, "logout", Sessions::signOut))
            .withReader("comment", Sessions::postComment);
    var token =
        new Scenario(
            78,
            "access-token",
            CustomerScenarios::requestTwoTokens,
            serve(BACK, "validate", Sessions::validateToken));
    var role =
        new Scenario(
                78,
                "role",
                CustomerScenarios::grantThenRevoke,
                serve(FRONT, "submit", Intake::enqueueRequest))
            .withReader("page", Pages.showSet("roles"));
    return List.of(
        address
            .defineBug(
                "delete-then-push",
                "rename",
                serve(FRONT, "replace", Customers::replaceAddressInSteps))
            .withExpectation(Expectation.CONFIRMED),
        address.defineTwin("rename", serve(FRONT, "replace", Customers::replaceAddressByRename)),
        handle
            .defineBug(
                "pipeline",
                "transaction",
                serve(FRONT, "replace", Customers::changeHandleInPipeline))
            .withExpectation(Expectation.CONFIRMED),
        handle.defineTwin(
            "transaction", serve(FRONT, "replace", Customers::changeHandleInTransaction)),
        cart.defineBug(
            "rewrite", "compare-and-set", serve(FRONT, "add", Carts::addToExpiringDocument)),
        cart.defineTwin("compare-and-set", serve(FRONT, "add", Carts::addByCompareAndSet)),
        session.defineBug(
            "rewrite", "set-if-present", serve(FRONT, "refresh", Sessions::refreshByRewrite)),
        session.defineTwin("set-if-present", serve(FRONT, "refresh", Sessions::refreshIfPresent)),
        session.defineTwin("expire", serve(FRONT, "refresh", Sessions::refreshExpiry)),
        token.defineTwin("both-valid", serve(FRONT, "issue", Sessions::getOrIssueToken)),
        role.defineBug(
                "two-consumers", "one-consumer", new Subscriber(2, Sessions::applyRoleChange))
            .withExpectation(Expectation.CONFIRMED)
            .withPlacement(Placement.SINGLE_INSTANCE),
        role.defineTwin("one-consumer", new Subscriber(1, Sessions::applyRoleChange))
            .withPlacement(Placement.SINGLE_INSTANCE));
  }

  /** A replacement must leave the collection at its size, which {@code sizeCommand} returns. */
  private static void replaceTwice(Trial trial, String sizeCommand, String noun) {
    trial.call(FRONT, "replace", trial.buildRequest().with("name", "Harbor"));
    long size = trial.redis().executeForLong(sizeCommand, trial.getKey(noun));
    trial.raceRequests(
        FRONT,
        "replace",
        trial.buildRequest().with("name", "Market"),
        trial.buildRequest().with("name", "Station"));
    trial.expectEqual(
        "size of the " + noun, trial.redis().executeForLong(sizeCommand, trial.getKey(noun)), size);
  }

  private static void addToEmptyCart(Trial trial) {
    trial.raceRequests(
        FRONT,
        "add",
        trial.buildRequest().with("item", "rug"),
        trial.buildRequest().with("item", "vase"));
    trial.expectEqual("cart item count", trial.readDocument("cart").getFieldNames().size(), 2);
  }

  private static void refreshDuringSignOut(Trial trial) {
    trial.call(BACK, "login", trial.buildRequest());
    trial.call(BACK, "comment", trial.buildRequest());
    trial.raceCalls(
        new Call(FRONT, "refresh", trial.buildRequest()),
        new Call(BACK, "logout", trial.buildRequest()));
    trial.expectTrue(
        trial.redis().get(trial.getKey("session")).isEmpty(),
        "the session exists after the sign-out");
  }

  private static void requestTwoTokens(Trial trial) {
    for (Document response :
        trial.raceRequests(FRONT, "issue", trial.buildRequest(), trial.buildRequest())) {
      trial.expectTrue(
          trial
              .call(
                  BACK, "validate", trial.buildRequest().with("ticket", response.getText("ticket")))
              .isAccepted(),
          "an issued token is invalid");
    }
  }

  private static void grantThenRevoke(Trial trial) {
    trial.call(FRONT, "submit", trial.buildSlowRequest().with("change", "grant"));
    trial.waitForTasks(trial.isContended() ? 0 : 1);
    trial.call(FRONT, "submit", trial.buildRequest().with("change", "revoke"));
    trial.waitForTasks(2);
    trial.expectEqual(
        "role count", trial.redis().executeForLong("SCARD", trial.getKey("roles")), 0);
  }
}
