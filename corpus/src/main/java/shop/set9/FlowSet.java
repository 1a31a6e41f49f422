package shop.set9;

import static shop.Service.ACCOUNTS;
import static shop.Service.BILLING;
import static shop.Service.INVENTORY;
import static shop.Service.ORDERS;
import static shop.Service.STOREFRONT;

import java.util.ArrayList;
import java.util.List;
import shop.Flow;
import shop.set9.accounts.TradeAccountFlows;
import shop.set9.accounts.TradeOrderFlows;

/** Lists the teams of set 9. */
public final class FlowSet {
  private FlowSet() {}

  public static List<Flow> loadFlows() {
    List<Flow> flows = new ArrayList<>();
    TenderFlows.registerFlows(new Team(flows, "tenders", BILLING));
    AllocationFlows.registerFlows(new Team(flows, "allocation", INVENTORY));
    CartFlows.registerFlows(new Team(flows, "carts", STOREFRONT));
    DigitalFlows.registerFlows(new Team(flows, "digital", INVENTORY));
    LoyaltyFlows.registerFlows(new Team(flows, "loyalty", STOREFRONT));
    TreasuryFlows.registerFlows(new Team(flows, "treasury", BILLING));
    PickupFlows.registerFlows(new Team(flows, "pickup", INVENTORY));
    WorkshopFlows.registerFlows(new Team(flows, "workshop", ORDERS));
    DropshipFlows.registerFlows(new Team(flows, "dropship", ORDERS));
    PricingFlows.registerFlows(new Team(flows, "pricing", INVENTORY));
    Team trade = new Team(flows, "trade", ACCOUNTS);
    TradeOrderFlows.registerFlows(trade);
    TradeAccountFlows.registerFlows(trade);
    return flows;
  }
}
