openapi: 3.0.3
info:
  title: Treeplan gateway API
  version: "1"
  description: >-
    Monitoring of a standalone gateway. These routes need no token. With --enable-fault-injection, it also
    serves the fault routes of docs/wire-protocol.md, which require the api_token of gateway.json.
paths:
  /health:
    get:
      operationId: getHealth
      responses:
        "200": {description: The ledger's leader has answered within 3 s.}
        "503": {description: "The leader is unreachable, or the gateway has been removed."}
  /metrics:
    get:
      operationId: getMetrics
      responses:
        "200": {description: Metrics in the Prometheus text format.}
