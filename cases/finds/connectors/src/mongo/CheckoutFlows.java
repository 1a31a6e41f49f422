package shop;

import static org.springframework.data.mongodb.core.query.Criteria.where;
import static org.springframework.data.mongodb.core.query.Query.query;

import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.springframework.data.annotation.Id;
import org.springframework.data.mongodb.core.MongoTemplate;
import org.springframework.data.mongodb.core.query.Update;

/**
 * {@code /run} orders a cart's items and then empties the cart, including an item that {@code /add}
 * has put there since the read. That item is neither ordered nor kept. The flows differ only in the
 * order's id.
 */
final class CheckoutFlows {
  record Cart(@Id int id, List<String> items) {}

  record Order(@Id String id, int cartId, List<String> items) {}

  private static void addFlow(MongoTemplate template, String name, Supplier<String> orderIds) {
    String carts = name + "_carts";
    String orders = name + "_orders";
    MongoShop.FLOWS.put(
        name + "/add",
        new MongoShop.Flow(
            null,
            (id, amount) ->
                template
                    .updateFirst(
                        query(where("_id").is(id)),
                        new Update().push("items", Integer.toString(amount)),
                        carts)
                    .wasAcknowledged(),
            null));
    MongoShop.FLOWS.put(
        name,
        new MongoShop.Flow(
            id -> template.insert(new Cart(id, List.of("5")), carts).toString(),
            (id, amount) -> {
              Cart cart = template.findById(id, Cart.class, carts);
              template.insert(new Order(orderIds.get(), id, cart.items()), orders);
              Thread.sleep(120);
              template.save(new Cart(id, List.of()), carts);
              return true;
            },
            id ->
                Stream.of(
                        template.findById(id, Cart.class, carts).items(),
                        template
                            .findOne(query(where("cartId").is(id)), Order.class, orders)
                            .items())
                    .noneMatch(items -> items.contains("70"))));
  }

  static void addFlows() {
    MongoTemplate template = new MongoTemplate(MongoShop.client, "shop");
    // The driver generates an ObjectId for a document without an id.
    addFlow(template, "checkout", () -> null);
    addFlow(template, "checkoutuuid", () -> UUID.randomUUID().toString());
  }
}
