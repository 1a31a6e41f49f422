# Verdicts under irrelevant changes

**Problem.** Most false reports of the last testers came from what surrounds a race: a stubbed caller, a forwarding hop, an id in a reply, an expired log. The corpus had none of these, so its score said nothing about them.

**Design.** `corpus/verify --vary` adds them in the code that all flows share: see [the options](../corpus/README.md#variations). No flow or label changes, and each flow's audit still runs.

| Choice | Reason |
|---|---|
| Four proxies and a hop, for the clients' calls only | Five processes are the fewest that get sliced |
| A word is its id in base 36 | Flows keep their `long` ids and `bigint` columns, and the conversion has no branch in application code |
| The service adds the request id, not a proxy | It then passes the hop, and is in the reply that decides a refusal |
| `--sample 4 --seed 49` from each of the eight sets | 32 bugs and 32 correct flows, drawn before any result was known |
| One trial and one collector | A first attempt with four trials and three collectors had 66 signatures for the eight flows of set 1, and had decided 18 after three minutes on four cores. It was stopped, with no false report or cleared bug. Each word is an endpoint until a service has seen 32, so each trial has signatures of its own |
| One score after the deployment and the retries | Both replay the kept candidates, so two stages would cost twice |
