openapi: 3.1.0
info:
  title: Raceproof
  version: "1"
  description: >
    Any node answers for the cluster. A node with credentials needs the reader or admin token for
    GET requests, and the admin token for all others.
security: [{token: []}]
paths:
  /api/v1/findings:
    get:
      summary: List findings. Reports come first, by descending severity and then newest first; then anomalies, by rank
      parameters:
        - {name: state, in: query, description: A finding state or all, schema: {type: string, default: confirmed}}
        - {name: harm, in: query, schema: {$ref: "#/components/schemas/Harm"}}
        - {name: severity, in: query, schema: {enum: [high, low]}}
        - {name: kind, in: query, description: Separates the suppressed findings of each kind and the accepted outcomes, schema: {enum: [report, anomaly, candidate]}}
        - {name: owner, in: query, description: An owner from the catalog, schema: {type: string}}
        - {name: service, in: query, description: "A name, or a part of one", schema: {type: string}}
        - {name: text, in: query, description: "Part of the id, summary, a key or an owner", schema: {type: string}}
        - &format {name: format, in: query, schema: {enum: [json, text], default: json}}
        - {name: offset, in: query, schema: {type: integer, minimum: 0}}
        - {name: limit, in: query, schema: {type: integer, minimum: 0}}
      responses:
        "200":
          description: The matching findings
          headers:
            X-Total-Count: {description: Matches before offset and limit, schema: {type: integer}}
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Finding"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/findings/{id}:
    parameters: &id [{name: id, in: path, required: true, schema: {type: string}}]
    get:
      summary: Get one finding's report
      description: Waits up to 60 s while the proof of a new report is minimized, as the request for its bundle does
      parameters:
        - {name: format, in: query, schema: {enum: [json, text, markdown, html], default: json}}
      responses:
        "200":
          description: The report. The JSON form adds variants, proof, usual_fix, trace_links and rerun_command to the finding
          content:
            application/json: {schema: {$ref: "#/components/schemas/Finding"}}
            text/plain: {}
            text/markdown: {}
            text/html: {}
        default: {$ref: "#/components/responses/Error"}
    delete:
      summary: Delete a finding with its recorded traces and proofs
      parameters:
        - {name: request_id, in: query, description: "A unique text. A repeat with the same one gets 204, not 404", schema: {type: string}}
      responses:
        "204": {description: Deleted}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/findings/{id}/bundle:
    parameters: *id
    get:
      summary: Download the bundle that `raceproof replay` reruns
      responses:
        "200": {description: The bundle, content: {application/octet-stream: {}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/findings/{id}/startup-calls:
    parameters: *id
    get:
      summary: Get the recorded start-up calls that a report's bundle omits. Needs the admin token
      responses:
        "200": {description: The calls of each service, content: {application/json: {}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/findings/{id}/retry:
    parameters: *id
    post:
      summary: Replay a finding's stored candidate, or a report's bundles, again
      responses: {"204": {description: Queued}, default: {$ref: "#/components/responses/Error"}}
  /api/v1/decisions:
    get:
      summary: List the decisions in force. The text form is the configuration's section `decisions`
      parameters: [{name: format, in: query, schema: {enum: [json, text], default: json}}]
      responses:
        "200":
          description: Those of the configuration, then the stored ones
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Decision"}}}, text/plain: {}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/revision:
    get:
      summary: Get the revision to send with a command and with each repeat of it
      responses:
        "200":
          description: The revision, which is null until all controllers run this release
          content: {application/json: {schema: {type: object, properties: {revision: {type: [integer, "null"], format: int64}}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/decisions/{id}:
    parameters: &command
      - {name: id, in: path, required: true, schema: {type: string}}
      - &revision
        name: revision
        in: query
        description: >
          From /api/v1/revision. The command applies at most once, and gets 409 if another has changed
          its target since. Default: the revision at the request's arrival
        schema: {type: integer, format: int64}
    put:
      summary: Decide the outcome with this id, which is a finding's outcome_id. undecided removes the decision
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [decision]
              properties:
                decision: {enum: [bug, acceptable, undecided]}
                reason: {type: string, maxLength: 1000}
      responses: {"204": {description: Stored by a majority of the controllers}, default: {$ref: "#/components/responses/Error"}}
  /api/v1/services/{id}/startup-calls:
    parameters: *id
    get:
      summary: Get a service's recorded start-up calls. Needs the admin token
      responses:
        "200": {description: One trace per call, content: {application/json: {}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/status:
    get:
      summary: Get the ledger, windows, nodes, emitters and replay queue
      parameters: [{name: format, in: query, schema: {enum: [json, text], default: json}}]
      responses:
        "200": {description: The status, content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/emitters:
    get:
      summary: List the emitters
      responses:
        "200":
          description: The roster
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Emitter"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/emitters/retire:
    parameters: [*revision]
    post:
      summary: Retire emitters by emitter id or instance id
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, required: [id], properties: {id: {type: string}}}}}
      responses: &retired
        "200":
          description: The ids of the retired emitters
          content: {application/json: {schema: {type: array, items: {type: string}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/emitters/sync:
    post:
      summary: Retire the emitters that the orchestrator does not list
      description: An emitter that started or sealed after listed_at is kept, so send the list at least 3 s after taking it.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [live_instance_ids, listed_at]
              properties:
                live_instance_ids: {type: array, items: {type: string}}
                listed_at: &time {type: string, format: date-time}
      responses: *retired
  /api/v1/emitters/ended:
    post:
      summary: Retire the silent ones among the emitters that the orchestrator reports as ended
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, required: [emitter_ids], properties: {emitter_ids: {type: array, items: {type: string}}}}}}
      responses: *retired
  /api/v1/nodes/{id}:
    parameters: *command
    delete:
      summary: Forget a stopped node and remove its vote
      responses: &empty
        "204": {description: Done}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/nodes/{id}/drain:
    parameters: *command
    post: {summary: Start draining a collector, responses: *empty}
    delete: {summary: Return a collector to service, responses: *empty}
  /api/v1/nodes/{id}/promote:
    parameters: *command
    post: {summary: Give a running controller a vote, responses: *empty}
  /api/v1/configuration/reload:
    post: {summary: Reload this node's configuration file, responses: *empty}
  /api/v1/controller:
    get:
      summary: Get this node's Raft state, even without a leader
      responses:
        "200": {description: "id, recovered, leader, term, last_entry and voters", content: {application/json: {}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/controller/override-recovery:
    post: {summary: "Recover this controller from the reachable logs, which can lose findings", responses: *empty}
  /metrics:
    get:
      summary: Get Prometheus metrics
      responses: &text
        "200": {description: Success, content: {text/plain: {}}}
        default: {$ref: "#/components/responses/Error"}
  /healthz:
    get: {summary: Check that the process answers, security: [], responses: *text}
  /readyz:
    get: {summary: Check that the node has started and reaches the leader, security: [], responses: *text}
components:
  securitySchemes:
    token: {type: http, scheme: bearer}
  responses:
    Error:
      description: 400 bad input, 401 no valid token, 403 wrong token, 404 unknown id, 409 superseded command, 503 no leader
      content: {application/json: {schema: {type: object, properties: {error: {type: string}}}}}
  schemas:
    Harm:
      enum: [lost_update, duplicate_effect, stale_check, order_violation, diverged_copy, invariant_violation]
    Finding:
      type: object
      properties:
        id: {type: string}
        state:
          description: Only confirmed is a report
          enum: [pending, confirmed, anomaly, refuted, incomplete, inconclusive, benign, suppressed, fixed]
        reason: {type: string}
        harm: {oneOf: [{$ref: "#/components/schemas/Harm"}, {type: "null"}]}
        severity: {enum: [high, low, null]}
        evidence: {enum: [observed, predicted, null]}
        summary: {type: string}
        resources: {type: array, items: {type: string}, description: Contested key first}
        services: {type: array, items: {type: string}}
        owners: {type: array, items: {type: string}}
        occurrence_count: &count {type: integer, format: int64}
        first_seen_at: *time
        confirmed_at: &optionalTime {type: [string, "null"], format: date-time}
        assessment:
          description: The facts from which the state follows. Null without a proof, and for a report of an earlier release
          type: [object, "null"]
          properties:
            proofs: {$ref: "#/components/schemas/Proofs"}
            unwitnessed_reason: {type: [string, "null"], description: Null if production's record shows the race}
            score: {type: integer, description: Higher ranks first}
            likely: {type: boolean, description: In the ranker's top tier}
            outcome_key: {$ref: "#/components/schemas/OutcomeKey"}
            question: {type: string}
            unverified_proofs: {$ref: "#/components/schemas/Proofs"}
            offset: {type: boolean, description: Production made a later call that may offset the effect}
        outcome_id: {type: [string, "null"], description: Null without a proof}
        decision: {oneOf: [{$ref: "#/components/schemas/Decision"}, {type: "null"}]}
        reported_under:
          description: The values of the setting `reporting` under which the state is confirmed
          type: array
          items: {enum: [declared, proven, likely]}
    Proofs: {type: array, items: {enum: [invariant, duplicate_effect, lost_write, oversell, stale_for_good]}}
    OutcomeKey:
      type: object
      properties:
        shape: {type: string}
        key_pattern: {type: string}
        field: {type: string}
        endpoints: {type: array, items: {type: string}}
        targets: {type: array, items: {type: string}, description: The hosts of the calls that differ. Absent if there are none}
    Decision:
      type: object
      properties:
        outcome_key: {$ref: "#/components/schemas/OutcomeKey"}
        decision: {enum: [bug, acceptable]}
        reason: {type: string}
        decided_at: {type: [string, "null"], format: date-time, description: Null for an entry of the configuration}
    EventCounts:
      type: object
      description: emitted = acknowledged + buffered + sampled_out + dropped; acknowledged = analyzed + pending
      properties:
        emitted: *count
        buffered: *count
        acknowledged: *count
        pending: *count
        analyzed: *count
        refused: *count
        sampled_out: *count
        dropped: *count
    Emitter:
      type: object
      properties:
        id: {type: string}
        service: {type: string}
        instance_id: {type: string}
        build_digest: {type: string}
        state: {enum: [live, silent, retired]}
        started_at: *time
        sealed_through: *optionalTime
        retirement_cause: {enum: [shutdown, probe_refused, successor, orchestrator, operator, null]}
        unsealed_tail: {type: boolean, description: The emitter ended with a loss of unknown size}
        events: {$ref: "#/components/schemas/EventCounts"}
    Node:
      type: object
      properties:
        id: {type: string}
        roles: {type: array, items: {enum: [collector, controller, sandbox]}}
        pid: *count
        api: {type: string}
        zone: {type: [string, "null"]}
        data_address: {type: string}
        state: {enum: [up, slow, ejected, draining, drained, down, unknown]}
        leader: {type: boolean}
        partition_count: *count
        corruption_count: *count
        isolation: {type: [string, "null"]}
        ingestion: {type: [object, "null"]}
        draining: {type: boolean}
    Status:
      type: object
      properties:
        events: {$ref: "#/components/schemas/EventCounts"}
        windows:
          type: object
          properties:
            open: *count
            complete: *count
            incomplete: *count
            recent_seconds: &objects {type: array, items: {type: object}}
            defects: *objects
        nodes: {type: array, items: {$ref: "#/components/schemas/Node"}}
        emitters: {type: array, items: {$ref: "#/components/schemas/Emitter"}}
        replay_queue:
          type: object
          properties:
            waiting: *count
            running: *count
            completed: *count
            rejected_proofs: *count
            deferred: {type: integer}
            shed: *count
            slots: *count
            oldest_waiting_seconds: *count
            evicted: {type: integer}
            evicted_undecided: {type: integer}
        findings: {type: object, description: Counts by state, additionalProperties: {type: integer}}
        hot_keys: *objects
        unwatched: *objects
        alerts: {type: array, items: {type: string}}
        services:
          type: array
          items:
            type: object
            properties:
              service: {type: string}
              instance_count: *count
              problems:
                type: array
                description: Empty if the service is watched
                items:
                  type: object
                  properties:
                    cause: {enum: [no_agent, kill_switch, silent, no_events, no_catalog_entry, sampling, dropping, agent_error, hook_disabled, no_hook, unrecorded_writer, context_dropped]}
                    instance_count: *count
                    subjects: {type: array, items: {type: string}}
