package com.woodvale.scenario;

import static com.woodvale.platform.Role.BACK;
import static com.woodvale.platform.Role.FRONT;
import static com.woodvale.scenario.Scenario.serve;
import static com.woodvale.scenario.Scenario.serveReader;

import com.woodvale.platform.Component;
import com.woodvale.platform.Handler;
import com.woodvale.scenario.Trial.Call;
import com.woodvale.shop.Billing;
import com.woodvale.shop.Carts;
import com.woodvale.shop.Pages;
import com.woodvale.store.Key;
import java.util.List;

/** Items that disappear from a cart. */
final class CartScenarios {
  private CartScenarios() {}

  static List<Variant> defineVariants() {
    var cart = new Scenario(2, "cart", CartScenarios::addTwoItems);
    var order =
        new Scenario(6, "cart-order", CartScenarios::addItemWhileOrdering)
            .withReader("page", Pages.showDocument("order"));
    var addToHash = serve(BACK, "add", Carts::addToHash);
    var addByCompareAndSet = serve(BACK, "add", Carts::addByCompareAndSet);
    var checkOutDocument = serveCheckout(Pages.showDocument("cart"));
    var checkOutHash = serveCheckout(Pages.showHash("cart"));
    return List.of(
        cart.defineBug(
            "rewrite",
            "compare-and-set",
            serve(BACK, "add", Carts::addToDocument),
            checkOutDocument),
        cart.defineTwin("compare-and-set", addByCompareAndSet, checkOutDocument),
        cart.defineTwin("hash-fields", addToHash, checkOutHash),
        cart.defineTwin(
            "set-members",
            serve(BACK, "add", Carts::addToSet),
            serveCheckout(Pages.showSet("cart"))),
        order.defineBug(
            "delete-last",
            "remove-ordered",
            addToHash,
            checkOutHash,
            serve(FRONT, "order", Carts::orderThenDelete)),
        order.defineTwin(
            "remove-ordered",
            addToHash,
            checkOutHash,
            serve(FRONT, "order", Carts::orderThenRemoveItems)),
        order.defineTwin(
            "rename-first", addToHash, checkOutHash, serve(FRONT, "order", Carts::renameThenOrder)),
        order.defineTwin(
            "getdel-first",
            addByCompareAndSet,
            checkOutDocument,
            serve(FRONT, "order", Carts::removeThenOrder)));
  }

  private static Component serveCheckout(Handler cartPage) {
    return serveReader(FRONT, "checkout", Billing.chargeItems(cartPage));
  }

  private static void addTwoItems(Trial trial) {
    trial.call(BACK, "add", trial.buildRequest().with("item", "lamp"));
    trial.raceRequests(
        BACK,
        "add",
        trial.buildRequest().with("item", "chair"),
        trial.buildRequest().with("item", "table"));
    trial.expectEqual("cart item count", countCartItems(trial), 3);
  }

  private static void addItemWhileOrdering(Trial trial) {
    trial.call(BACK, "add", trial.buildRequest().with("item", "lamp"));
    trial.raceCalls(
        new Call(FRONT, "order", trial.buildRequest()),
        new Call(BACK, "add", trial.buildRequest().with("item", "chair")));
    trial.expectEqual(
        "count of items ordered or in the cart",
        trial.readDocument("order").getFieldNames().size() + countCartItems(trial),
        2);
  }

  private static long countCartItems(Trial trial) {
    Key cart = trial.getKey("cart");
    return switch (trial.redis().execute("TYPE", cart).get(0)) {
      case "hash" -> trial.redis().executeForLong("HLEN", cart);
      case "set" -> trial.redis().executeForLong("SCARD", cart);
      default -> trial.readDocument("cart").getFieldNames().size();
    };
  }
}
