package com.woodvale.scenario;

import static com.woodvale.platform.Role.BACK;
import static com.woodvale.platform.Role.FRONT;
import static com.woodvale.scenario.Scenario.serve;

import com.woodvale.platform.Component;
import com.woodvale.platform.Handler;
import com.woodvale.shop.Allocators;
import com.woodvale.shop.Customers;
import com.woodvale.shop.Pages;
import com.woodvale.util.Document;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Values that two customers must not share, and an account that must exist once. */
final class AllocationScenarios {

  private AllocationScenarios() {}

  static List<Variant> defineVariants() {
    var set =
        defineAllocation(
            "code-set",
            AllocationScenarios::fillAndAllocate,
            serve(BACK, "fill", Allocators.fillPool("SADD")));
    var list =
        defineAllocation(
            "code-list",
            AllocationScenarios::fillAndAllocate,
            serve(BACK, "fill", Allocators.fillPool("RPUSH")));
    var locker = defineAllocation("locker", AllocationScenarios::allocateThreeTimes);
    var invoice = defineAllocation("invoice-number", AllocationScenarios::allocateThreeTimes);
    var entrant = defineAllocation("entrant-number", AllocationScenarios::allocateThreeTimes);
    var label = defineAllocation("scratch", AllocationScenarios::allocateThreeTimes);
    var account =
        new Scenario(76, "get-or-create", AllocationScenarios::signUpTwice)
            .withReader("page", Customers::showAccount);
    return List.of(
        defineBug(set, "peek", "checked-remove", Allocators::peekThenRemoveMember),
        set.defineTwin("checked-remove", serveAllocator(Allocators::removeFirstFreeMember)),
        set.defineTwin("spop", serveAllocator(Allocators.popCode("SPOP"))),
        defineBug(list, "peek", "lpop", Allocators::peekThenPop),
        list.defineTwin("lpop", serveAllocator(Allocators.popCode("LPOP"))),
        defineBug(locker, "unchecked", "checked", Allocators::findThenSetBit),
        locker.defineTwin("checked", serveAllocator(Allocators::claimFreeBit)),
        defineBug(invoice, "rewrite", "increment", Allocators::rewriteSequence),
        defineBug(invoice, "read-back", "increment", Allocators::incrementThenReadSequence),
        invoice.defineTwin("increment", serveAllocator(Allocators::incrementSequence)),
        defineBug(entrant, "length", "append", Allocators::numberByLength),
        entrant.defineTwin("append", serveAllocator(Allocators::numberByAppend)),
        defineBug(label, "shared-key", "own-key", Allocators::renderInSharedKey),
        label.defineTwin("own-key", serveAllocator(Allocators::renderInOwnKey)),
        defineBug(account, "overwrite", "clean-up", Customers::getOrCreateAccount),
        account.defineTwin("clean-up", serveAllocator(Customers::getOrClaimAndCleanUp)),
        account.defineTwin("unreferenced-record", serveAllocator(Customers::getOrClaimAccount)));
  }

  private static Scenario defineAllocation(
      String name, Consumer<Trial> workload, Component... components) {
    return new Scenario(75, name, workload, components)
        .withReader("page", Pages.showHash("assignments"));
  }

  private static Variant defineBug(
      Scenario scenario, String name, String fixName, Handler allocator) {
    return scenario
        .defineBug(name, fixName, serveAllocator(allocator))
        .withExpectation(Expectation.CONFIRMED);
  }

  private static Component serveAllocator(Handler handler) {
    return serve(FRONT, "allocate", handler);
  }

  private static void fillAndAllocate(Trial trial) {
    trial.call(BACK, "fill", trial.buildRequest());
    allocateThreeTimes(trial);
  }

  static void allocateThreeTimes(Trial trial) {
    Document first =
        trial.call(FRONT, "allocate", trial.buildRequest().with("customer", trial.id() + 3));
    trial.expectEqual(
        "count of distinct values",
        Stream.concat(Stream.of(first), trial.raceCustomers(2, "allocate", 1).stream())
            .map(response -> response.getText("assigned"))
            .distinct()
            .count(),
        3);
  }

  private static void signUpTwice(Trial trial) {
    List<Document> responses =
        trial.raceRequests(FRONT, "allocate", trial.buildRequest(), trial.buildRequest());
    trial.expectEqual(
        "second account id",
        responses.get(1).getText("account"),
        responses.get(0).getText("account"));
  }
}
