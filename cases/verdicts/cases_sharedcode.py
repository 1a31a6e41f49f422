"""Races in code that looks harmless: a flag that many endpoints set, and lists that their writers trim."""
import time
from functools import partial
from harness import run_concurrently
from model import Case

VIEWERS = ("cart", "search", "profile", "wishlist", "reviews", "offers")


class SharedFlagCase(Case):
    """`first` and `second` each race with every viewer, which is harmless, and then with each other."""
    services = ("checkout", "inventory")

    def send_traffic(self, client, first_index=0):
        def send_pair(entity, handlers):
            run_concurrently(*((0.05 * n, partial(client.post, f"/{entity}/{handler}", user="u8200", order="o9300", amount=70)) for n, handler in enumerate(handlers)))
            return len(client.gateway.get_amounts("charges", f"{self.name}:{entity}"))
        pairs = [pair for viewer in VIEWERS for payer in ("first", "second") for pair in ((viewer, payer), (payer, viewer))]
        for index, pair in enumerate(pairs * 3):
            send_pair(f"e{7100 + 100 * first_index + index}", pair)
        time.sleep(20)
        charge_counts = [send_pair(f"e{7190 + 100 * first_index + index}", ("first", "second")) for index in range(2)]
        return sum(count > 1 for count in charge_counts), charge_counts


PAY = 'if (markActive(id)) createCharge(toKey(id), amount); $OK;'
SharedFlagCase("sharedflag", is_harmed=True, first=PAY, second=PAY, **{viewer: "markActive(id); $OK;" for viewer in VIEWERS},
               mark='if (getValue("active:" + id) != null) return Doc.of("created", false); sleepMillis(200); setValue("active:" + id, "yes"); return Doc.of("created", true);',
               members='boolean markActive(String id) { return peers.inventory.post(toPath("/" + id + "/mark"), Doc.of("amount", 1)).is("created"); }')

PUSH = '$L.rightPush(toKey("KEY:" + id), "" + VALUE); $L.trim(toKey("KEY:" + id), -100, -1); '
push = lambda key, value: PUSH.replace("KEY", key).replace("VALUE", value)
DELAY_FIRST = 'sleepMillis(amount == 70 ? 500 : 0); '
Case("trimmedpairs", delays=(0, 0.2), is_harmed=lambda replies, state, calls: state["amounts"] == ["80", "70"],
     show='return Doc.of("payees", $L.range(toKey("payees:" + id), 0, -1), "amounts", $L.range(toKey("amounts:" + id), 0, -1));',
     first=push("payees", "user") + DELAY_FIRST + push("amounts", "amount") + "$OK;",
     use='createCharge(toKey(id + ":" + $L.index(toKey("payees:" + id), 0)), Integer.parseInt($L.index(toKey("amounts:" + id), 0))); $OK;')
Case("trimmedbalances", delays=(0, 0.2), is_harmed=lambda replies, state, calls: state["latest"] != "850", create='setValue("wallet:" + id, 1000); $OK;',
     show='return Doc.of("latest", $L.index(toKey("balances:" + id), -1));',
     first='long wallet = $V.decrement(toKey("wallet:" + id), amount); ' + DELAY_FIRST + push("balances", "wallet") + "$OK;",
     use='if (Integer.parseInt($L.index(toKey("balances:" + id), -1)) < amount) $REFUSE; $OK;')
