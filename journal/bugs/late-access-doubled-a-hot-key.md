# One late access doubled a hot key's cost for good

- **Found by** a model's design review.
- **Cause.** Each access inherited the mark that sends its key to the ordered pass, and a hot key is never idle.
- **Fix.** The mark expires a horizon and a lateness after the last late access, which is 81 s. The times are in a fixed table whose collisions only prolong a mark. Two more seconds are copied and not paired,
  because the last reads would otherwise lack their writes and make classes of their own. Increments without a check also skip their scan while their pattern has had nothing else.
- **Limit.** A key that has a late access every minute is still paired twice. From about 800 such keys per second on one shard, the table is full and few marks expire.
- **Test.** `ArrivalOrderTest.busyKeyLeavesTheOrderedPassAfterItsLastLateAccess` and `keyReturnsToTheOrderedPassWithItsNextLateAccess`; `HotRowTest.counterOfManyEndpointsReachesNoLimit`.
