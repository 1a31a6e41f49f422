# Every node exports the whole cluster's figures, so the rules aggregate with max, not sum.
groups:
  - name: raceproof
    rules:
      - alert: RaceproofNoLeader
        expr: max(raceproof_leader_reachable) == 0 or absent(raceproof_leader_reachable)
        for: 1m
        annotations: {summary: "No node reaches a controller leader, so no race is being reported."}
      - alert: RaceproofNodeDown
        expr: max by (node) (raceproof_node_up) == 0
        for: 15m
        annotations: {summary: "Node {{ $labels.node }} is down."}
      - alert: RaceproofNotWatching
        expr: max(raceproof_emitters{state="live"}) == 0
        for: 5m
        annotations: {summary: No emitter is sending events.}
      - alert: RaceproofEmitterSilent
        expr: max(raceproof_emitters{state="silent"}) > 0
        for: 3m
        annotations: {summary: Silent emitters keep windows incomplete. Retire them if they have ended.}
      - alert: RaceproofWindowsIncomplete
        expr: >
          max(delta(raceproof_windows{state="incomplete"}[10m]))
          > 0.1 * max(delta(raceproof_windows{state="complete"}[10m]))
        for: 10m
        annotations: {summary: There is more than one incomplete window for every ten complete ones.}
      - alert: RaceproofOverloaded
        expr: max by (node) (raceproof_collector_sampling + raceproof_collector_refusing) > 0
        for: 5m
        annotations: {summary: "Collector {{ $labels.node }} is sampling or refusing batches."}
      - alert: RaceproofReplayBacklog
        expr: max(raceproof_replay_oldest_waiting_seconds) > 240 or max(raceproof_replay_slots) == 0
        for: 5m
        annotations: {summary: Candidates are waiting for sandbox workers.}
      - alert: RaceproofProofRejected
        expr: max(increase(raceproof_rejected_proofs_total[1h])) > 0
        annotations: {summary: The checker rejected a proof. This is a fault of Raceproof; see the inconclusive findings.}
      - alert: RaceproofConfigurationInvalid
        expr: raceproof_configuration_valid == 0
        for: 1m
        annotations: {summary: "{{ $labels.instance }} rejected its configuration file and uses the previous one."}
