# Scale

## A fleet that fits 1,000 machines

Reading the fleet with 1,000 hosts in mind showed three things that grew as hosts times instances. All were changed before
the first run, so none has a measured cost.

| Problem | Change |
|---|---|
| At start, every host connected to every listener: 3 million connections | A host waits for its own processes, and the steps of `bin/scale` are the barrier |
| Checkout keys were sharded by id, so every instance connected to every Redis | A service's checkout keys live on one shard |
| Every load generator sent checkouts to every instance | Each host enters through its own range of services |

Checkouts moved from the JDK's `HttpClient` to `HttpURLConnection`. The profile had put three quarters of the samples in the
client, so a threefold gain was expected. Alternating 5 s samples gave 1,001, 934 and 1,012 µs per hop before, and 776, 763
and 790 after: 21%.
