openapi: 3.1.0
info:
  title: Treeplan ledger API
  version: "1"
  description: >-
    Served by every ledger replica. Power is in whole watts, consumption positive. Reads are
    linearizable: a replica that cannot confirm the latest committed state responds 503, except for
    final runs, which never change. Unknown request fields are refused. Every operator request that
    changes the ledger takes the header Idempotency-Key: attempts with the same token, key, route and
    body take effect at most once. With "Idempotency-Retry: true", a refusal also holds for all other attempts.
security:
  - bearer: []
paths:
  /v1/runs:
    post:
      operationId: openRun
      summary: Open a run over the current roster (operator only)
      parameters:
        - name: Idempotency-Key
          in: header
          description: A retry with the same key and body returns the same run.
          schema: {type: string}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/OpenRun"}}}
      responses:
        "200":
          description: The run is open.
          content:
            application/json:
              schema: {type: object, properties: {id: {type: string, examples: [2027-01-12-1]}}}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: listRuns
      summary: List runs, newest first
      description: The result for a date is its first run in this list that is final. Without `date`, a list with over 200,000 grid nodes in all gets 400.
      parameters:
        - {name: date, in: query, schema: {type: string, format: date}}
        - {name: limit, in: query, schema: {type: integer, minimum: 0}}
        - {name: rolling, in: query, description: "`current` omits the rolling amendments that have been replaced.", schema: {enum: [all, current], default: all}}
      responses:
        "200":
          description: The runs.
          content:
            application/json:
              schema:
                type: object
                properties: {runs: {type: array, items: {$ref: "#/components/schemas/Run"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/current-runs:
    get:
      operationId: listCurrentRuns
      summary: List the unfinished runs, the result of each day that has not ended, and the newest run
      responses:
        "200":
          description: The runs by date, then in the order of opening.
          content:
            application/json:
              schema:
                type: object
                properties: {runs: {type: array, items: {$ref: "#/components/schemas/Run"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/runs/{id}:
    get:
      operationId: getRun
      summary: Get a run
      parameters: [{$ref: "#/components/parameters/RunId"}]
      responses:
        "200":
          description: The run.
          content: {application/json: {schema: {$ref: "#/components/schemas/Run"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/runs/{id}/rounds:
    get:
      operationId: listRounds
      summary: List the retained committed rounds, oldest first
      parameters:
        - $ref: "#/components/parameters/RunId"
        - {name: from, in: query, description: The lowest round number., schema: {type: integer}}
      responses:
        "200":
          description: The rounds.
          content:
            application/json:
              schema:
                type: object
                properties: {rounds: {type: array, items: {$ref: "#/components/schemas/Round"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/runs/{id}/rounds/latest:
    get:
      operationId: getLatestRound
      summary: Get the latest committed round (404 while the run is joining)
      parameters: [{$ref: "#/components/parameters/RunId"}]
      responses:
        "200": {$ref: "#/components/responses/Round"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/runs/{id}/rounds/{round}:
    get:
      operationId: getRound
      summary: Get a committed round
      parameters:
        - $ref: "#/components/parameters/RunId"
        - {name: round, in: path, required: true, schema: {type: integer, minimum: 0}}
      responses:
        "200": {$ref: "#/components/responses/Round"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/runs/{id}/baseline:
    get:
      operationId: getBaseline
      summary: Get the load of the run's date without optimization (404 while the run is joining)
      parameters: [{$ref: "#/components/parameters/RunId"}]
      responses:
        "200":
          description: The baseline of all savings.
          content: {application/json: {schema: {$ref: "#/components/schemas/Baseline"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/runs/{id}/agents:
    get:
      operationId: listRunAgents
      summary: List the homes of a run with their status (operator only)
      description: The statuses of a final run never change. They are retained as long as the selections.
      parameters:
        - $ref: "#/components/parameters/RunId"
        - $ref: "#/components/parameters/AgentStatuses"
        - $ref: "#/components/parameters/AgentSearch"
        - $ref: "#/components/parameters/MissedDays"
        - $ref: "#/components/parameters/AgentSort"
        - $ref: "#/components/parameters/AgentLimit"
        - {name: details, in: query, description: Adds `missed_days` and `reason`., schema: {type: boolean}}
      responses:
        "200":
          description: The homes.
          content:
            application/json:
              schema:
                type: object
                properties: {agents: {type: array, items: {$ref: "#/components/schemas/RunAgent"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/runs/{id}/agents.csv:
    get:
      operationId: exportRunAgents
      summary: The same list with details, as CSV (operator only)
      parameters:
        - $ref: "#/components/parameters/RunId"
        - $ref: "#/components/parameters/AgentStatuses"
        - $ref: "#/components/parameters/AgentSearch"
        - $ref: "#/components/parameters/MissedDays"
        - $ref: "#/components/parameters/AgentSort"
        - $ref: "#/components/parameters/AgentLimit"
      responses:
        "200": {description: A header and one row per home., content: {text/csv: {}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/savings:
    get:
      operationId: getSavings
      summary: Compare the final results of 1 to 366 delivery days with their baselines
      parameters:
        - {name: from, in: query, required: true, schema: {type: string, format: date}}
        - {name: to, in: query, required: true, description: Inclusive., schema: {type: string, format: date}}
      responses:
        "200":
          description: The savings.
          content: {application/json: {schema: {$ref: "#/components/schemas/Savings"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/delivery:
    get:
      operationId: getDelivery
      summary: Compare the metered load of 1 to 366 delivery days with their baselines and results
      parameters:
        - {name: from, in: query, required: true, schema: {type: string, format: date}}
        - {name: to, in: query, required: true, description: Inclusive., schema: {type: string, format: date}}
        - {name: node, in: query, description: A congestion point. Omits the days without its total., schema: {type: string}}
      responses:
        "200":
          description: The days that have a final result.
          content:
            application/json:
              schema: {type: object, properties: {days: {type: array, items: {$ref: "#/components/schemas/Delivery"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/delivery/{date}/unmetered-homes:
    get:
      operationId: listUnmeteredHomes
      summary: List the homes whose readings no delivery run of the date has counted (operator only)
      parameters:
        - {name: date, in: path, required: true, schema: {type: string, format: date}}
      responses:
        "200":
          description: The homes, as long as the result's selections are retained.
          content:
            application/json:
              schema: {type: object, properties: {delivery_run: {type: string}, agent_ids: {type: array, items: {type: string}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/delivery/{date}/runs:
    parameters:
      - {name: date, in: path, required: true, schema: {type: string, format: date}}
    post:
      operationId: openDeliveryRun
      summary: Sum the homes' new readings of a delivery day that has ended (operator only)
      responses:
        "200":
          description: The run is open.
          content: {application/json: {schema: {$ref: "#/components/schemas/DeliveryRun"}}}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: listDeliveryRuns
      summary: List a date's delivery runs, oldest first
      responses:
        "200":
          description: The runs.
          content:
            application/json:
              schema: {type: object, properties: {runs: {type: array, items: {$ref: "#/components/schemas/DeliveryRun"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/versions:
    get:
      operationId: listVersions
      summary: Count the connected processes by software version, as last reported to this replica
      responses:
        "200":
          description: The versions in use.
          content:
            application/json:
              schema:
                type: object
                properties: {versions: {type: array, items: {$ref: "#/components/schemas/Version"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/schedule:
    get:
      operationId: getSchedule
      summary: Get the daily schedule and its next run
      responses:
        "200": {$ref: "#/components/responses/Schedule"}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: setSchedule
      summary: Replace the daily schedule (operator only)
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Schedule"}}}
      responses:
        "200": {$ref: "#/components/responses/Schedule"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: clearSchedule
      summary: Stop opening runs (operator only)
      responses:
        "200": {$ref: "#/components/responses/Schedule"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/inputs/{date}:
    parameters:
      - {name: date, in: path, required: true, schema: {type: string, format: date}}
    get:
      operationId: getInputs
      summary: Get the prices, target and limits of one delivery day
      responses:
        "200": {$ref: "#/components/responses/Inputs"}
        default: {$ref: "#/components/responses/Problem"}
    patch:
      operationId: setInputs
      summary: Set the given inputs and keep the others (operator only)
      description: Also applies to the date's open run. Responds 409 once that run has started.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Inputs"}}}
      responses:
        "200": {$ref: "#/components/responses/Inputs"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: clearInputs
      summary: Return the date to the schedule's settings (operator only)
      responses:
        "200": {$ref: "#/components/responses/Inputs"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/inputs/{date}/nodes:
    parameters:
      - {name: date, in: path, required: true, schema: {type: string, format: date}}
    get:
      operationId: getNodeInputs
      summary: Get the limits and the other load of the grid's nodes on one delivery day
      responses:
        "200":
          description: The nodes that have inputs.
          content: {application/json: {schema: {$ref: "#/components/schemas/NodeInputs"}}}
        default: {$ref: "#/components/responses/Problem"}
    patch:
      operationId: setNodeInputs
      summary: Set the given curves of the given nodes and keep the others (operator only)
      description: Applies to every run that has not started, including later amendments. An empty curve is removed.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/NodeInputs"}}}
      responses:
        "200":
          description: The stored inputs of the given nodes.
          content: {application/json: {schema: {$ref: "#/components/schemas/NodeInputs"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/grid:
    get:
      operationId: getGrid
      summary: Get the congestion points, and which of them a run would enforce
      parameters:
        - {name: min_movers, in: query, description: That of the run, schema: {type: integer}}
      responses:
        "200": {$ref: "#/components/responses/Grid"}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: setGrid
      summary: Replace the grid (operator only)
      description: Also applies to open runs that have not started. The body has at most 1/32 of the heap, from 8 to 48 MiB.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [nodes]
              properties:
                min_node_movers: {type: integer, minimum: 5, maximum: 500, description: "The min_movers of a zone below 1,000 homes. Without it, there are no such zones."}
                nodes:
                  type: array
                  items:
                    $ref: "#/components/schemas/Node"
                    properties:
                      agent_ids: {type: array, items: {type: string}, description: Enrolled or invited homes that are connected directly to this node.}
      responses:
        "200": {$ref: "#/components/responses/Grid"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: clearGrid
      summary: Remove the grid (operator only)
      responses:
        "200": {$ref: "#/components/responses/Grid"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/replicas:
    get:
      operationId: listReplicas
      summary: Poll every replica (needs no quorum, once this replica has had one)
      responses:
        "200":
          description: The replicas in number order.
          content:
            application/json:
              schema:
                type: object
                properties:
                  replicas: {type: array, items: {$ref: "#/components/schemas/Replica"}}
                  removed_voters:
                    description: The numbers of removed replicas that still vote and must keep running.
                    type: array
                    items: {type: integer}
                  warnings: {type: array, items: {$ref: "#/components/schemas/Warning"}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: addReplica
      summary: Add a replica, which votes once it has caught up (operator only)
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [api_address, transport_address, raft_address]
              properties:
                api_address: {type: string, description: "host:port of its HTTP API."}
                transport_address: {type: string, description: "host:port at which hosts connect."}
                raft_address: {type: string, description: "host:port at which replicas connect."}
      responses:
        "200":
          description: The replica is listed. One that already has these addresses keeps its number.
          content:
            application/json:
              schema:
                type: object
                properties:
                  number: {type: integer}
                  cluster: {type: object, description: The field of that name in the replica's ledger.json.}
        default: {$ref: "#/components/responses/Problem"}
  /v1/replicas/{number}:
    parameters: [{name: number, in: path, required: true, schema: {type: integer}}]
    delete:
      operationId: removeReplica
      summary: Remove a replica (operator only)
      description: Responds 409 for a voter, unless a majority of the others are running voters.
      responses:
        "200": {description: The replica can be stopped once removed_voters lacks it., content: {application/json: {}}}
        default: {$ref: "#/components/responses/Problem"}
  /:
    get:
      operationId: getDashboard
      summary: The dashboard, which asks for a token
      security: []
      responses:
        "200": {description: A self-contained page., content: {text/html: {}}}
  /health:
    get:
      operationId: getHealth
      summary: 200 if this replica reaches a quorum, otherwise 503
      security: []
      responses:
        "200":
          description: The replica can serve linearizable reads.
          content:
            application/json:
              schema: {type: object, properties: {status: {const: ok}, leader: {type: boolean}, time_zone: {type: string, description: The zone of the delivery days.}}}
        default: {$ref: "#/components/responses/Problem"}
  /metrics:
    get:
      operationId: getMetrics
      summary: Prometheus metrics
      security: []
      responses:
        "200": {description: The text exposition format., content: {text/plain: {}}}
  /openapi.yaml:
    get:
      operationId: getOpenApi
      summary: This document
      security: []
      responses:
        "200": {description: OpenAPI 3.1., content: {application/yaml: {}}}
  /v1/agents:
    get:
      operationId: listAgents
      summary: List up to 5,000 enrolled agents in number order
      parameters:
        - {name: from, in: query, description: The lowest agent number., schema: {type: integer}}
      responses:
        "200":
          description: One page. The page after the last is empty.
          content:
            application/json:
              schema:
                type: object
                properties:
                  agents:
                    type: array
                    items:
                      type: object
                      properties:
                        agent_id: {type: string}
                        agent_number: {type: integer}
                        daily_watt_hours: {type: integer, format: int64}
                        host: {type: string}
                        address: {type: [string, "null"]}
                        revoked: {type: boolean}
        default: {$ref: "#/components/responses/Problem"}
  /v1/agents/{agent}:
    delete:
      operationId: removeAgent
      summary: Exclude an agent from later runs (operator only)
      description: Also revokes the certificate of its host if that has no other agent.
      parameters: [{$ref: "#/components/parameters/AgentId"}]
      responses:
        "200": {$ref: "#/components/responses/Committed"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/agents/{agent}/revocation:
    post:
      operationId: revokeAgent
      summary: Revoke an agent's unused tokens and its host's certificate (operator only)
      parameters: [{$ref: "#/components/parameters/AgentId"}]
      responses:
        "200": {$ref: "#/components/responses/Committed"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/agents/{agent}/replacement:
    post:
      operationId: inviteReplacement
      summary: Issue a one-time token for an enrolled agent's new device (operator only)
      parameters:
        - $ref: "#/components/parameters/AgentId"
        - $ref: "#/components/parameters/ValidDays"
      responses:
        "200":
          description: The token.
          content: {application/json: {schema: {$ref: "#/components/schemas/Invitation"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/invitations:
    post:
      operationId: inviteAgents
      summary: Issue one-time enrollment tokens (operator only)
      parameters:
        - $ref: "#/components/parameters/ValidDays"
        - {name: min_movers, in: query, description: The privacy floor that the tokens propose., schema: {type: integer, minimum: 2}}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [agents]
              properties:
                agents:
                  type: array
                  maxItems: 1000
                  items:
                    type: object
                    required: [agent_id, daily_watt_hours]
                    properties:
                      agent_id: {type: string, minLength: 1, maxLength: 128}
                      daily_watt_hours: {type: integer, format: int64}
      responses:
        "200":
          description: One token for each agent that is not yet enrolled.
          content:
            application/json:
              schema:
                type: object
                properties:
                  invitations: {type: array, items: {$ref: "#/components/schemas/Invitation"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/enrollments:
    post:
      operationId: enrollDevice
      summary: Redeem a one-time token
      description: >-
        The bearer token is the second dot-separated field of the enrollment token. A retry with
        the same keys returns the same identity.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [tls_public_key, agent_public_key]
              properties:
                tls_public_key: {$ref: "#/components/schemas/TlsPublicKey"}
                agent_public_key: {type: string, contentEncoding: base64, description: X25519.}
                address: {type: [string, "null"], description: "host:port, or null to dial out only."}
                fallback_watts: {type: array, items: {type: integer}, description: The mean power in each of 24 local hours. It replaces the standard profile.}
                min_movers: {type: integer, default: 32, description: The home's privacy floor.}
      responses:
        "200":
          description: The device's identity.
          content:
            application/json:
              schema:
                type: object
                properties:
                  agent_id: {type: string}
                  agent_number: {type: integer}
                  host_number: {type: integer}
                  certificate: {type: string, description: PEM.}
                  cluster: {type: object, description: The `cluster` field of host.json.}
        default: {$ref: "#/components/responses/Problem"}
  /v1/renewals:
    post:
      operationId: renewCertificate
      summary: Replace a host's TLS key and revoke the old one
      security: []
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [old_tls_public_key, tls_public_key, signature]
              properties:
                old_tls_public_key: {$ref: "#/components/schemas/TlsPublicKey"}
                tls_public_key: {$ref: "#/components/schemas/TlsPublicKey"}
                signature:
                  type: string
                  contentEncoding: base64
                  description: SHA256withECDSA by the old key over `treeplan/1/renewal/` and the new key.
      responses:
        "200":
          description: The new certificate.
          content:
            application/json:
              schema:
                type: object
                properties:
                  certificate: {type: string, description: PEM.}
        default: {$ref: "#/components/responses/Problem"}
  /v1/credentials:
    get:
      operationId: listCredentials
      summary: List the valid API credentials
      responses:
        "200":
          description: The credentials.
          content:
            application/json:
              schema:
                type: object
                properties:
                  credentials:
                    type: array
                    items:
                      type: object
                      properties: {name: {type: string}, read_only: {type: boolean}, node_ids: {type: array, items: {type: string}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/credentials/{name}:
    parameters: [{name: name, in: path, required: true, schema: {type: string}}]
    put:
      operationId: addCredential
      summary: Register the hash of a random bearer token that the caller generated (operator only)
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [read_only, token_sha256]
              properties:
                read_only: {type: boolean}
                node_ids: {type: array, items: {type: string}, description: "Limits a read-only credential to runs and these nodes with their descendants. It reads no home's id."}
                token_sha256: {type: string, pattern: "^[0-9a-f]{64}$"}
      responses:
        "200": {$ref: "#/components/responses/Committed"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: revokeCredential
      summary: Revoke a credential other than the last operator's (operator only)
      responses:
        "200": {$ref: "#/components/responses/Committed"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/gateways:
    get:
      operationId: listGateways
      summary: List the standalone gateways
      responses:
        "200":
          description: The gateways.
          content:
            application/json:
              schema:
                type: object
                properties:
                  gateways:
                    type: array
                    items:
                      type: object
                      properties: {name: {type: string}, address: {type: string}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/gateways/{name}:
    parameters: [{name: name, in: path, required: true, schema: {type: string}}]
    put:
      operationId: addGateway
      summary: Add a standalone gateway and certify its TLS key (operator only)
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [address, tls_public_key]
              properties:
                address: {type: string, description: "host:port at which hosts connect."}
                tls_public_key: {type: string, description: Base64 of an X.509-encoded EC key.}
      responses:
        "200":
          description: The gateway is committed.
          content:
            application/json:
              schema:
                type: object
                properties:
                  number: {type: integer}
                  certificate: {type: string, description: PEM.}
                  cluster: {type: object, description: "The replicas' addresses, the time zone and the slot length."}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: removeGateway
      summary: Remove a standalone gateway and revoke its key (operator only)
      responses:
        "200": {$ref: "#/components/responses/Committed"}
        default: {$ref: "#/components/responses/Problem"}
components:
  securitySchemes:
    bearer: {type: http, scheme: bearer}
  parameters:
    RunId: {name: id, in: path, required: true, schema: {type: string}}
    AgentId: {name: agent, in: path, required: true, schema: {type: string}}
    AgentStatuses: {name: status, in: query, description: Comma-separated statuses., schema: {type: string}}
    AgentSearch: {name: search, in: query, description: "Part of an id, or a whole version.", schema: {type: string}}
    MissedDays: {name: missed_days, in: query, description: The lowest `missed_days`., schema: {type: integer, minimum: 0}}
    AgentSort: {name: sort, in: query, description: "`missed_days` puts the most first.", schema: {enum: [roster, missed_days], default: roster}}
    AgentLimit: {name: limit, in: query, schema: {type: integer, minimum: 0}}
    ValidDays:
      name: valid_days
      in: query
      schema: {type: integer, minimum: 1, maximum: 365, default: 30}
  responses:
    Grid:
      description: The stored grid, parents first.
      content:
        application/json:
          schema:
            type: object
            properties:
              min_home_count: {type: integer}
              min_node_movers: {type: [integer, "null"]}
              estimated_count: {$ref: "#/components/schemas/Run/properties/estimated_count"}
              foreign_count: {$ref: "#/components/schemas/Run/properties/foreign_count"}
              unassigned_count: {type: integer, description: Homes that are connected to no node.}
              nodes:
                type: array
                items:
                  $ref: "#/components/schemas/Node"
                  properties:
                    home_count: {type: integer}
                    status: {enum: [enforced, too_small, omitted], description: The total of an omitted node would reveal that of a small group.}
    Committed:
      description: The change is committed. The object is empty.
      content: {application/json: {schema: {type: object}}}
    Problem:
      description: >-
        RFC 9457 problem details: 400 bad input, 401 missing or unknown token, 403 read-only token,
        404, 409 conflict with the current state, 413 body too large, 503 no quorum. After 503 the
        outcome of a write is unknown.
      content:
        application/problem+json:
          schema:
            type: object
            properties:
              type: {type: string}
              title: {type: string}
              status: {type: integer}
              detail: {type: string}
    Round:
      description: The round.
      content: {application/json: {schema: {$ref: "#/components/schemas/Round"}}}
    Schedule:
      description: Without a schedule, `schedule` and `next_run` are null.
      content:
        application/json:
          schema:
            type: object
            properties:
              time_zone: {type: string}
              slot_seconds: {type: integer}
              schedule: {oneOf: [{$ref: "#/components/schemas/Schedule"}, {type: "null"}]}
              problem:
                type: [string, "null"]
                description: Why the next run cannot open. Checked by PUT, and while the run is overdue.
              next_run:
                type: [object, "null"]
                properties:
                  date: {type: string, format: date}
                  open_at: {type: string, format: date-time}
                  start_at: {type: string, format: date-time}
                  gate_closure: {type: string, format: date-time}
                  cutoff: {type: string, format: date-time}
    Inputs:
      description: The inputs that are set for the date.
      content: {application/json: {schema: {$ref: "#/components/schemas/Inputs"}}}
  schemas:
    Inputs:
      type: object
      description: Each array has one value per slot of the date, of the run's horizon, or of the date and 24 more hours.
      properties:
        cost: {type: string, description: "Required for prices or a target that the cost in force does not take."}
        target_watts: {$ref: "#/components/schemas/Watts"}
        prices: {type: array, items: {type: number}}
        lower_limit_watts: {$ref: "#/components/schemas/Watts"}
        upper_limit_watts: {$ref: "#/components/schemas/Watts"}
    Invitation:
      type: object
      properties:
        agent_id: {type: string}
        token: {type: string}
        expires_at: {type: string, format: date-time}
    TlsPublicKey: {type: string, contentEncoding: base64, description: An X.509-encoded P-256 key.}
    RunOptions:
      type: object
      properties:
        cost:
          type: string
          description: By default price with prices, target with target_watts, and otherwise peak.
          examples: [peak, variance, target, price, rss, rss-unit-length, rss-min-max, rmse, xcorr]
        target_watts: {$ref: "#/components/schemas/Watts", description: "For target, rss, rmse and xcorr."}
        prices: {type: array, items: {type: number}, description: "For price: one per slot."}
        alpha: {type: number, minimum: 0, maximum: 1, description: Weight of unfairness.}
        beta: {type: number, minimum: 0, maximum: 1, description: Weight of the mean local cost.}
        cost_unit_watts: {type: number, default: 1000, description: Unit of power in the weighted sum.}
        lower_limit_watts: {$ref: "#/components/schemas/Watts"}
        upper_limit_watts: {$ref: "#/components/schemas/Watts"}
        classic: {type: boolean, description: "Plain I-EPOS. Reveals plans, so enrolled homes refuse it."}
        reshuffle: {type: boolean, description: "With classic: continue on a new tree after a stall."}
        fanout: {type: integer, minimum: 1, description: Children per tree node.}
        cohort_size: {type: integer, minimum: 1, description: Agents per tree node. Cohorts of a private run grow rather than number over about 512.}
        min_movers: {type: integer, minimum: 1, description: Fewest changed plans in an unmasked sum. An amendment defaults to that of the amended run.}
        max_iterations: {type: integer, minimum: 1}
        seed: {type: integer, format: int64, description: Determines cohorts and tree roles if the roster has only stand-ins.}
        burden_weight: {type: number, minimum: 0, maximum: 1, description: "Each agent rests on a share of the days: this times its recent burden. Default: that of the amended run, otherwise 0."}
        comfort_phase: {type: boolean, description: Prefer low local costs among near-optimal peaks.}
        subtree_feedback: {type: boolean, description: Members decide after their subtree. It has an effect only in classic mode.}
        holder_count: {type: integer, maximum: 8, description: "Mask holders per cohort, at least 3 with enrolled homes. 0 selects 3, or 2 on up to four stand-in hosts."}
        relays: {type: boolean, deprecated: true, description: "Has no effect, because every gateway is a relay."}
        close_fraction: {type: number, maximum: 1, description: Share of replies that ends a step.}
        lookahead_hours:
          type: integer
          minimum: 0
          maximum: 24
          default: 12
          description: >-
            Hours after the delivery day that count too, if at least min_movers homes have plans for them.
            A curve may have values for these slots; otherwise it repeats by local time.
        slot_count:
          type: integer
          minimum: 1
          maximum: 1440
          description: For plans that do not follow the calendar. The slots span 24 hours.
    Watts: {type: array, items: {type: integer, format: int64}, description: One value per slot.}
    OpenRun:
      allOf: [{$ref: "#/components/schemas/RunOptions"}]
      type: object
      required: [date, cutoff]
      properties:
        date: {type: string, format: date, description: The delivery day.}
        cutoff: {type: string, format: date-time, description: At most 31 days ahead.}
        start_at:
          type: string
          format: date-time
          description: >-
            The run starts at this time; one that is opened here can start earlier, once all homes
            have plans. Round 0 then waits up to 8 s for slow homes, and up to half of the time to
            the cutoff if most homes are absent. The default is 30 s
            from now, or a quarter of the time to the cutoff if that is less; with `finalize: cutoff`
            it is no earlier than 30 minutes before the cutoff.
        gate_closure:
          type: string
          format: date-time
          description: >-
            Plans that arrive until then are counted before the search begins. From `start_at` and before `cutoff`.
            By default halfway between the two, but at most 2 minutes after the actual start; for an amendment, or with
            `finalize` `converged`, right after the start. It always leaves the search a minute, or half of a shorter window.
        finalize: {enum: [cutoff, converged], default: cutoff}
        fresh:
          type: boolean
          default: false
          description: >-
            Plans the whole day from the default plans, including elapsed slots. Otherwise the run, whose cost, curves,
            weights, limits and lookahead then default to those of the earlier run, amends the
            date's result, if it has one. Classic runs and runs for past dates are always fresh.
            If the result counts enrolled homes, a fresh run gets 409 if it would change elapsed or frozen slots or the load that the next day counts on, and while a run for the date is unfinished.
        no_limits:
          type: boolean
          default: false
          description: Lifts the limits of the amended result, the date's inputs or the schedule. Those in this body and the grid's stay.
        lead_minutes:
          type: integer
          minimum: 0
          maximum: 1440
          default: 5
          description: Slots that begin before the cutoff plus this time are frozen.
        only_if_met: {type: boolean, default: false, description: "Amends the date's result without counting waiting homes. The run has rounds only from the first that meets every limit in the unfrozen slots. Without one, it ends `discarded` and changes nothing."}
        dry_run: {type: boolean, default: false, description: "Like `only_if_met`, but the run has no round, and ends `discarded` with an `assessment` once its search has stopped. A date allows 100 discarded runs."}
        rolling: {type: boolean, default: false, description: "The amendment counts the waiting homes, and ends as soon as the limits are met. 409 without a result."}
        reduce: {$ref: "#/components/schemas/Reduction"}
    Reduction:
      type: object
      description: A cap below the date's result, in addition to the other limits. Later amendments keep it. 409 without a result, and 400 if the period has a frozen slot.
      required: [watts, from, to]
      properties:
        watts: {type: integer, format: int64, minimum: 1}
        from: {type: string, examples: ["19:00"]}
        to: {type: string, examples: ["21:00"], description: "`00:00` for the end of the day. A period past midnight needs a request for each date."}
        node_id: {type: [string, "null"], description: "An enforced grid node; by default all homes."}
    Assessment:
      type: object
      description: What the best selection achieves against the amended result, at the node of `reduce` if it has one. Powers are multiples of 5,000 W. For a run with a round, it is about the latest.
      properties:
        meets_limits: {type: boolean}
        peak_before_watts: {type: integer, format: int64, description: "Of the unfrozen slots, rounded up like `peak_watts`."}
        peak_watts: {type: integer, format: int64}
        min_reduction_watts: {type: [integer, "null"], format: int64, description: "The least fall in a slot of `reduce`, rounded down."}
        mean_reduction_watts: {type: [integer, "null"], format: int64}
        rebound_watts: {type: integer, format: int64, description: "The largest rise in another slot, rounded up."}
        moved_count: {type: integer, description: No more homes than this move.}
        fixed_count: {type: integer, description: "Homes that the verdict takes at their counted plans: offline, without plans or waiting."}
        waiting_count: {type: integer, description: Those of the fixed homes that are connected and wait.}
        unmet_limits:
          type: array
          description: May omit a limit that is missed by less than 5,000 W.
          items:
            type: object
            properties:
              node_id: {type: [string, "null"]}
              shortfall_watts: {type: integer, format: int64}
              infeasible: {type: boolean, description: No selection of the connected homes meets it.}
    Schedule:
      type: object
      description: Ascending local times on the day before each delivery day. Curves span 24 wall-clock hours.
      required: [open_at, start_at, cutoff]
      properties:
        open_at: {type: string, examples: ["12:00"]}
        start_at: {type: string, examples: ["14:30"]}
        gate_closure: {type: [string, "null"], examples: ["14:45"], description: "From `start_at` and before `cutoff`. By default halfway between them, or for an amendment the start."}
        cutoff: {type: string, examples: ["15:00"]}
        amend_every: {type: [string, "null"], examples: [PT15M], description: "From PT1M to PT24H. This often, a `rolling` amendment opens for the result of today and of tomorrow, if `min_movers` homes of a zone wait or a limit is exceeded."}
        options: {oneOf: [{$ref: "#/components/schemas/RunOptions"}, {type: "null"}]}
    Round:
      type: object
      properties:
        run: {type: string}
        round: {type: integer}
        iteration: {type: integer}
        final: {type: boolean}
        elapsed_ms: {type: integer, format: int64, description: Since the commit of round 0.}
        total_watts: {type: array, items: {type: integer, format: int64}, description: The delivery day.}
        lookahead_watts: {type: array, items: {type: integer, format: int64}, description: "The slots that follow it, if the run counts any. Every lookahead_watts is empty unless the credential is an operator's."}
        peak_watts: {type: integer, format: int64, description: Of the delivery day.}
        cost:
          type: array
          items: {type: string}
          description: Integers, compared lexicographically. Never higher than the previous round's.
        global_cost: {type: number, description: "The unweighted cost, with power in `cost_unit_watts`."}
        lower_bound_watts: {type: [integer, "null"], format: int64}
        lower_bound_agent_count:
          type: [integer, "null"]
          description: Agents that the bound lets choose any plan. All others are fixed.
        lower_bound_waiting_count: {type: [integer, "null"], description: Those of the fixed agents that were waiting.}
        agent_count: {type: integer}
        standard_profile_count: {type: integer}
        mean_local_cost: {type: number, description: Over the agents that are counted at a plan.}
        moved_count: {type: integer, description: Agents at a plan other than their default plan.}
        nodes:
          type: array
          description: The exact total of each enforced node that the credential may read. Absent in a list of rounds, and without such nodes.
          items:
            type: object
            properties:
              node_id: {type: string}
              total_watts: {$ref: "#/components/schemas/Watts"}
              lookahead_watts: {$ref: "#/components/schemas/Watts"}
              other_load_watts: {$ref: "#/components/schemas/Watts", description: "Counts against the limits beside the total, in the day and the lookahead. Absent if there is none."}
              estimated_watts: {$ref: "#/components/schemas/Watts", description: "The part of that load which stands for homes: the standard profiles of its estimated ones, less those of foreign ones."}
              import_limits_watts: {$ref: "#/components/schemas/Watts", description: Likewise; absent if the limit is constant.}
              export_limits_watts: {$ref: "#/components/schemas/Watts", description: Likewise.}
        limit_violations:
          type: array
          description: The slots in which the total is outside the run's limits.
          items:
            type: object
            properties:
              slot: {type: integer, description: Continues from the delivery day into the lookahead.}
              total_watts: {type: integer, format: int64}
              limit_watts: {type: integer, format: int64}
    Run:
      type: object
      properties:
        id: {type: string}
        revision: {type: integer, description: "Counts the runs of the date from 1. A result has a higher one than the result that it replaces."}
        state: {enum: [joining, optimizing, final, abandoned, discarded], description: "Only a `dry_run` or an `only_if_met` can be `discarded`."}
        opened_by: {type: [string, "null"], description: "The name of a credential, or `(schedule)`. Null for a run of an earlier release."}
        dry_run: {type: boolean}
        only_if_met: {type: boolean}
        rolling: {type: boolean}
        reduce: {oneOf: [{$ref: "#/components/schemas/Reduction"}, {type: "null"}]}
        assessment: {oneOf: [{$ref: "#/components/schemas/Assessment"}, {type: "null"}]}
        revised_count: {type: integer, description: "The homes that have begun to wait since the run became final. It is the only field of a result that follows the homes."}
        date: {type: string, format: date}
        time_zone: {type: string}
        day_start: {type: string, format: date-time}
        slot_seconds: {type: integer}
        slot_count: {type: integer}
        frozen_slot_count: {type: integer, description: "The first slots, which are unchanged and left out of the cost, bound and gap."}
        amends: {type: [string, "null"], description: The id of the run whose result this one starts from.}
        amended_load:
          type: [object, "null"]
          description: The latest round against the result of `amends`, over the day and its lookahead.
          properties:
            reduced_watt_hours: {type: integer, format: int64, description: Summed over the slots whose total fell.}
            added_watt_hours: {type: integer, format: int64, description: Summed over the slots whose total rose.}
        start_at: {type: string, format: date-time}
        gate_closure: {type: [string, "null"], format: date-time, description: "When the search begins, unless over a tenth of the homes are disconnected. Equal to `start_at` if it begins right after round 0. Null for a run of an earlier release."}
        lifted_limit_slots: {type: array, items: {type: integer}, description: "The unfrozen slots in which the amended run had a stricter limit, which this run's limits replace."}
        cutoff: {type: string, format: date-time}
        finalize: {enum: [cutoff, converged]}
        started_at: {type: [string, "null"], format: date-time}
        finalized_at: {type: [string, "null"], format: date-time, description: Never before the commit that made the run final.}
        cost: {type: string}
        agent_count: {type: integer}
        joined_count: {type: integer}
        waiting_count: {type: integer, description: Connected homes whose late or revised plans await an update. 0 before round 0.}
        offset_count: {type: integer, description: "The waiting homes, also offline and faulty ones. They follow another plan than the one at which the latest round counts them, in a slot that has not elapsed. The peak and the limit violations refer to the counted plans."}
        latest_round: {type: [integer, "null"]}
        baseline_peak_watts: {type: [integer, "null"], format: int64, description: Of round 0.}
        peak_before_watts: {type: [integer, "null"], format: int64, description: "Of the date without optimization, as in `baseline`."}
        peak_watts: {type: [integer, "null"], format: int64}
        lookahead_peak_watts: {type: [integer, "null"], format: int64, description: "Null without a lookahead, and unless the credential is an operator's."}
        lower_bound_watts: {type: [integer, "null"], format: int64, description: "Holds if the fixed homes stay at their counted plans. With enrolled homes, it is rounded down to 5 kW, like min_shortfall_watts."}
        lower_bound_fixed_count: {type: [integer, "null"], description: "Homes that the bound takes as fixed: offline, without plans or waiting."}
        lower_bound_waiting_count: {type: [integer, "null"], description: Those of the fixed homes that were waiting.}
        certified_gap:
          type: [number, "null"]
          description: (peak - lower bound) / (baseline peak - lower bound), with the peak cost of the day and its lookahead. Null for an amendment.
        limit_violations: {$ref: "#/components/schemas/Round/properties/limit_violations", description: "Only in the unfrozen slots. The warning `frozen_limits_not_met` names any others."}
        stop_reason:
          type: [string, "null"]
          enum: [optimal, stalled, limits_met, limit_infeasible, budget, deadline, null]
          description: Why the search has ended. Null unless the run is final, and for a search of ledger format 4 or older.
        infeasible_limits:
          type: array
          description: The limits that no selection of the connected homes meets. Empty unless the run is final.
          items:
            type: object
            properties:
              node_id: {type: [string, "null"], description: Null for the run's limits on the total.}
              min_shortfall_watts:
                type: integer
                format: int64
                description: Every selection is at least this far outside the limit in some slot.
              fixed_count: {type: [integer, "null"], description: Homes that the proof takes as fixed.}
              waiting_count: {type: [integer, "null"], description: Those of the fixed homes that were waiting.}
        nodes:
          type: array
          description: The enforced nodes. `parent_id` is the nearest enforced ancestor.
          items:
            $ref: "#/components/schemas/Node"
            properties:
              home_count: {type: integer}
              offset_count: {type: integer, description: The part of the run's `offset_count` that this node supplies.}
              estimated_count: {type: integer, description: "Its homes that its total lacks, and that count against its limits at their standard profiles."}
              foreign_count: {type: integer, description: The homes in its total that are not connected to it.}
              restricted: {type: boolean, description: Whether only an operator credential reads its total and violations.}
              exceeded: {type: boolean, description: Whether the latest round violates a limit outside the frozen slots.}
              violations:
                type: array
                description: Those slots. Empty if the credential cannot read the node's total.
                items:
                  type: object
                  properties:
                    slot: {type: integer}
                    shortfall_watts: {type: integer, format: int64, description: "Positive above the import limit, negative beyond the export limit."}
                    limit_watts: {type: integer, format: int64, description: That limit in this slot.}
        estimated_count: {type: integer, description: "Homes that count against a node's limits at their standard profiles, because their privacy floor needs a larger zone."}
        foreign_count: {type: integer, description: "Homes in the total of a node that they are not connected to, because they are too few for a zone."}
        omitted_node_ids: {type: array, items: {type: string}, description: "Nodes that have enough homes, but are not enforced."}
        unchecked_node_ids: {type: array, items: {type: string}, description: "Those, and the nodes that are too small."}
        burden_weight: {type: number}
        settings: {$ref: "#/components/schemas/RunOptions"}
        tree: {$ref: "#/components/schemas/Tree"}
        lower_limit_watts: {$ref: "#/components/schemas/Run/properties/upper_limit_watts"}
        upper_limit_watts:
          type: array
          items: {type: [integer, "null"], format: int64}
          description: Empty without a limit, and null in a slot that has none.
        replaced_by: {type: [string, "null"], description: The later final run that stands for this date.}
        status_counts:
          type: object
          additionalProperties: {type: integer}
          description: The number of homes with each status. Empty past retention.
        warnings: {type: array, items: {$ref: "#/components/schemas/Warning"}}
    Baseline:
      type: object
      properties:
        run: {type: string, description: "The run whose round 0 holds the default plans: the first final run of the date that homes joined."}
        previous_run: {type: [string, "null"], description: "The previous day's result. The load that it moved past midnight is subtracted."}
        revised_home_count: {type: integer, description: "The homes that revised that night after its first result. If there are any, the subtracted load is an estimate."}
        total_watts: {$ref: "#/components/schemas/Watts"}
        lookahead_watts: {$ref: "#/components/schemas/Watts"}
        peak_watts: {type: integer, format: int64}
        nodes: {$ref: "#/components/schemas/Round/properties/nodes"}
    RunAgent:
      type: object
      properties:
        agent_id: {type: string}
        status: {enum: [selected, offline, waiting, no_plans, faulty, incompatible]}
        last_seen:
          type: [string, "null"]
          format: date-time
          description: The last contact in this run or an earlier one.
        version: {type: [string, "null"], description: "Of the host's software: the current one while it is connected, otherwise the last known."}
        missed_days: {type: integer, description: "Consecutive delivery days without a plan, up to this run. An unfinished run counts only if the home has reported no plans."}
        reason: {type: string}
    NodeInputs:
      type: object
      required: [nodes]
      properties:
        nodes:
          type: array
          items:
            type: object
            description: Each curve covers the day, and may go on into its lookahead.
            required: [node_id]
            properties:
              node_id: {type: string}
              upper_limit_watts: {$ref: "#/components/schemas/Watts", description: "Replaces the import limit, except where it is 1e15."}
              lower_limit_watts: {$ref: "#/components/schemas/Watts", description: "Replaces the negated export limit, except where it is -1e15."}
              other_load_watts: {$ref: "#/components/schemas/Watts", description: Counts against the limits beside the homes' total.}
    Node:
      type: object
      required: [node_id, import_limit_watts, export_limit_watts]
      properties:
        node_id: {type: string}
        parent_id: {type: [string, "null"]}
        import_limit_watts: {type: integer, format: int64, minimum: 0}
        export_limit_watts: {type: integer, format: int64, minimum: 0}
    Warning:
      type: object
      properties:
        code: {type: string, examples: [offline, waiting, rise_not_counted, limits_not_met, frozen_limits_not_met, caps_lifted, peak_raised, node_limit_not_met, node_not_enforced, limits_not_checked, replica_blocks_recovery]}
        message: {type: string}
        next_step: {type: string}
        agent_status: {type: [string, "null"], description: The status of the homes that it concerns.}
    Version:
      type: object
      properties:
        version: {type: string}
        compatible: {type: boolean, description: False for hosts whose connections are refused.}
        replica_count: {type: integer}
        gateway_count: {type: integer, description: Standalone gateways.}
        host_count: {type: integer}
    DeliveryRun:
      type: object
      properties:
        id: {type: string, examples: [2027-01-12-delivery-1]}
        date: {type: string, format: date}
        state: {enum: [collecting, final, abandoned]}
        leading_agent_ids: {type: array, items: {type: string}, description: "The root, and then the collectors directly below it."}
        cutoff: {type: string, format: date-time}
    Delivery:
      type: object
      properties:
        date: {type: string, format: date}
        run: {type: string, description: The date's result.}
        delivery_run: {type: [string, "null"], description: The latest final delivery run of that result.}
        collected_at: {type: [string, "null"], format: date-time}
        node_id: {type: [string, "null"]}
        home_count: {type: integer}
        metered_home_count: {type: integer}
        gap_slot_count: {type: integer, description: "The slots without a reading, summed over the metered homes."}
        waiting_home_count: {type: [integer, "null"], description: Homes whose new readings the disclosure rule has left out. Null for a node.}
        unreached_home_count: {type: [integer, "null"], description: "Homes without a valid answer in the delivery run. Like waiting ones, they are also metered if an earlier run has counted them. Null for a node."}
        without_readings_home_count: {type: [integer, "null"], description: Homes that have answered without readings. Null for a node.}
        ordered_watt_hours: {type: [integer, "null"], description: The energy by which the plan is below the baseline.}
        delivered_watt_hours: {type: [integer, "null"], description: The part of it that was delivered.}
        slots:
          type: array
          items:
            type: object
            properties:
              slot: {type: integer}
              start: {type: string, format: date-time}
              end: {type: string, format: date-time}
              baseline_watts: {type: [integer, "null"], description: UFTP's BaselinePower.}
              planned_watts: {type: integer}
              actual_watts: {type: [integer, "null"], description: "ActualPower: the readings, plus the counted plans of the other homes and of the gaps."}
              ordered_flex_watts: {type: [integer, "null"], description: "OrderedFlexPower: planned minus baseline."}
              delivered_flex_watts: {type: [integer, "null"], description: "DeliveredFlexPower: actual minus baseline, from 0 to the ordered value."}
              power_deficiency_watts: {type: [integer, "null"], description: "PowerDeficiency: by how much the load misses the plan on the side of the baseline."}
    Savings:
      type: object
      properties:
        from: {type: string, format: date}
        to: {type: string, format: date}
        baseline_peak_watts: {type: [integer, "null"], format: int64, description: The highest of any baseline.}
        peak_watts: {type: [integer, "null"], format: int64, description: The highest of any final round.}
        mean_peak_saved_watts: {type: [integer, "null"], format: int64}
        shifted_watt_hours: {type: integer, format: int64, description: Summed over the slots whose total fell.}
        days:
          type: array
          description: The days with a final result.
          items:
            type: object
            properties:
              date: {type: string, format: date}
              run: {type: string}
              baseline_peak_watts: {type: integer, format: int64}
              peak_watts: {type: integer, format: int64}
              shifted_watt_hours: {type: integer, format: int64}
              baseline_run: {type: string, description: The first final run of this date that homes joined.}
    Tree:
      type: object
      description: The coordinator's latest report. A final run keeps the last one that was committed.
      properties:
        epoch: {type: integer, description: Rises with each new root.}
        root_agent_id: {type: [string, "null"]}
        root_child_agent_ids: {type: array, items: {type: string}}
        cohort_count: {type: integer}
        failed_cohort_count: {type: integer}
        reply_count: {type: integer, description: Members that replied in the last iteration.}
        offline_count: {type: integer, description: Joined agents that are disconnected or silent.}
        masked_joiner_count: {type: integer, description: Connected homes whose latest default plan is not in the working total.}
        latency_micros: {type: integer, format: int64, description: Typical reply time of members.}
        iteration_count: {type: integer}
        converged: {type: boolean}
        faulty_agent_ids:
          type: array
          items: {type: string}
          description: Devices that are excluded because their messages failed a check.
    Replica:
      type: object
      properties:
        number: {type: integer, description: Never reused.}
        url: {type: string}
        api_address: {type: string}
        transport_address: {type: string}
        raft_address: {type: string}
        state: {enum: [leader, follower, candidate, recovering, failed, unreachable]}
        voter: {type: boolean, description: False until a new or a silent replica has caught up.}
        applied_index: {type: integer, format: int64}
        detail: {type: string, description: Why the replica is not serving.}
