openapi: 3.0.3
info:
  title: Treeplan host API
  version: "1"
  description: >-
    A household submits its candidate plans to its own host and reads its selection there.
    Consumption is positive. Slots and plan indices count from 0.
security:
  - bearer: []
paths:
  /v1/agents/{agent}/plans/{date}:
    get:
      operationId: getPlans
      summary: Read an agent's latest plans for a delivery day
      description: The response can be submitted again as it is.
      parameters:
        - $ref: "#/components/parameters/Agent"
        - $ref: "#/components/parameters/Date"
      responses:
        "200":
          description: The plans, in watts per slot.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Plans"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deletePlans
      summary: Opt out of moving on a delivery day
      description: Revises the plans to the default plan alone, until the next submission.
      parameters:
        - $ref: "#/components/parameters/Agent"
        - $ref: "#/components/parameters/Date"
      responses:
        "200":
          description: The revision is synced to the host's disk.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Receipt"}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: putPlans
      summary: Store an agent's candidate plans for a delivery day
      description: |
        Idempotent. A refused request leaves the earlier plans in place, and one that a later request has overtaken gets 409.

        | Limit | Value | Beyond it |
        | --- | --- | --- |
        | Plans | 256 | 400 |
        | `id`, `payload` | 128 characters, 12 KiB | 400 |
        | JSON body | 8 MiB and 80,000 values. Of EMHASS results, all but one count one value per step | 413 |
        | CSV body | 2 MiB and 80,000 cells | 413 |
        | CSV rows | 40,000 | 400 |
        | Submissions per agent | 1 per second, after a burst of 300 | 429 |
        | Revisions per agent and date that runs have seen | 16 MiB | The home follows a further one, but no run counts it |
        | Dates per host | 128. Dates up to 7 days ahead are always accepted | 409 |

        A payload array without `P_` is a setpoint only in a plan that lasts a day, and gets 400 if its length fits both the steps and the slots.
        `null`, `NaN` and `Infinity` omit a value of a setpoint. A blank or null power after the day ends the plan, which is kept until the end of the next day.
        Without a payload, an EMHASS result has its `P_deferrable*`, `P_batt*` and `P_PV_curtailment*` columns as setpoints.
      parameters:
        - $ref: "#/components/parameters/Agent"
        - $ref: "#/components/parameters/Date"
        - name: next_run
          in: query
          description: If the agent has earlier plans, the runs that have already opened keep those, and these are stored for a repeat run. Any value other than true, false, 1 and 0, in any case, is refused.
          schema: {type: boolean, default: false}
        - name: elapsed
          in: query
          description: Does not compare the plans with the instruction's elapsed slots. The planner answers for loads that have run.
          schema: {type: string, enum: [ignore]}
        - name: overlap
          in: query
          description: Between midnight and the earlier date's horizon, add keeps both dates' runs of a device, and replace keeps only this submission's. Without it, different runs get 409.
          schema: {type: string, enum: [add, replace]}
        - name: night
          in: query
          description: Until a host with a lost or old disk has read its backup, whether the power includes the previous date's night as the host serves it, or as the backup has it. Without it, the latter, or 409 if a new disk has candidates with different nights.
          schema: {type: string, enum: [served, backup]}
        - name: unit
          in: query
          description: CSV only. The unit of columns whose header names none.
          schema: {$ref: "#/components/schemas/Unit"}
        - name: time_zone
          in: query
          description: CSV only. The IANA time zone of timestamps whose cell and header name none. Needed only if they may be UTC.
          schema: {type: string}
        - name: decimal
          in: query
          description: CSV only. The decimal separator, if the values leave it ambiguous.
          schema: {type: string, enum: [point, comma]}
        - name: date_order
          in: query
          description: CSV only. The order of day and month, if a date such as 03/04/2027 leaves it ambiguous.
          schema: {type: string, enum: [dmy, mdy]}
        - name: timestamps
          in: query
          description: CSV only. Whether a time is the start or the end of its step, if the header names neither.
          schema: {type: string, enum: [start, end]}
        - name: title
          in: query
          description: CSV only. The text above the header, such as the date of an export, says nothing about the values.
          schema: {type: string, enum: [ignore]}
        - name: columns
          in: query
          description: CSV only. Each column of power or energy is one plan with values per step, as a cost row declares too.
          schema: {type: string, enum: [plans]}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              oneOf:
                - $ref: "#/components/schemas/Plans"
                - $ref: "#/components/schemas/Plan"
          text/csv:
            schema:
              type: string
              description: A time column and one column per plan, or concatenated EMHASS result files.
      responses:
        "200":
          description: The plans are synced to the host's disk.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Receipt"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/agents/{agent}/instruction/{date}:
    get:
      operationId: getInstruction
      summary: Read the plan to follow, from the host's own disk
      description: >-
        Needs no ledger, and is never a standard profile. 404 if the agent has no plans.
        The payload has each setpoint from midnight, as its value in the middle of each slot, so only the schedule is exact for shorter steps.
        After midnight, it omits the runs that the next date's plans have replaced.
        The id and cost of an instruction from the backup are null.
      parameters:
        - $ref: "#/components/parameters/Agent"
        - $ref: "#/components/parameters/Date"
      responses:
        "200":
          description: The plan to follow.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Instruction"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/agents/{agent}/selection/{date}:
    get:
      operationId: getSelection
      summary: Read an agent's plan in the latest committed round of a delivery day's result
      description: The result is the day's newest final run, or its open run until one is final. An amendment appears only once it is final. 404 if there is no committed round or the agent enrolled later, 409 if the host has lost the counted plans, and 503 for a wrong secret, a refused host or an unconfirmed round. Frozen slots keep the values that were counted before.
      parameters:
        - $ref: "#/components/parameters/Agent"
        - $ref: "#/components/parameters/Date"
      responses:
        "200":
          description: The selected plan.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/SelectedPlan"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/agents/{agent}/devices:
    get:
      operationId: listDevices
      summary: List an agent's devices, with what each does
      parameters:
        - $ref: "#/components/parameters/Agent"
      responses:
        "200":
          description: The devices.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Devices"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/agents/{agent}/devices/{name}:
    get:
      operationId: getDevice
      summary: Read a device, with what it does
      parameters:
        - $ref: "#/components/parameters/Agent"
        - $ref: "#/components/parameters/DeviceName"
      responses:
        "200":
          description: The device.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Device"}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: putDevice
      summary: Describe a device, so that the host plans it every day
      description: Idempotent. Bad input keeps the earlier description. Plans that the member submits for a date take precedence.
      parameters:
        - $ref: "#/components/parameters/Agent"
        - $ref: "#/components/parameters/DeviceName"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/DeviceDescription"}
      responses:
        "200":
          description: The change and the revised plans are synced to the host's disk.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Device"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteDevice
      summary: Remove a device, and switch its setpoint off
      parameters:
        - $ref: "#/components/parameters/Agent"
        - $ref: "#/components/parameters/DeviceName"
      responses:
        "200":
          description: The change and the revised plans are synced to the host's disk.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Devices"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/agents/{agent}/devices/{name}/events:
    post:
      operationId: postDeviceEvent
      summary: Report an event, which revises the plans from the next minute
      description: 409 while today has plans that the member has submitted, and for finished or skip without a session.
      parameters:
        - $ref: "#/components/parameters/Agent"
        - $ref: "#/components/parameters/DeviceName"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/DeviceEvent"}
      responses:
        "200":
          description: The change and the revised plans are synced to the host's disk.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Device"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/agents/{agent}/forecast/{date}:
    put:
      operationId: putForecast
      summary: Replace the standard profile by a forecast of the power that no setpoint controls
      description: One curve for the whole day, in any format of a plan, from today to 7 days ahead. Solar power is negative.
      parameters:
        - $ref: "#/components/parameters/Agent"
        - $ref: "#/components/parameters/Date"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Plan"}
          text/csv:
            schema: {type: string}
      responses:
        "200":
          description: The change and the revised plans are synced to the host's disk.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Devices"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteForecast
      summary: Return to the standard profile
      parameters:
        - $ref: "#/components/parameters/Agent"
        - $ref: "#/components/parameters/Date"
      responses:
        "200":
          description: The change and the revised plans are synced to the host's disk.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Devices"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/agents/{agent}/meter:
    get:
      operationId: listMeteredDates
      summary: List the dates that have readings, newest first
      parameters:
        - $ref: "#/components/parameters/Agent"
      responses:
        "200":
          description: The dates.
          content:
            application/json:
              schema: {type: object, properties: {dates: {type: array, items: {type: string, format: date}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/agents/{agent}/meter/{date}:
    put:
      operationId: putReadings
      summary: Store the metered net load of a day, or of a part of it
      description: >-
        Replaces the slots that the rows cover completely, and keeps the others. A null or blank value makes its slot a gap.
        A CSV body takes the parameters of a plan's, except columns.
      parameters:
        - $ref: "#/components/parameters/Agent"
        - $ref: "#/components/parameters/Date"
        - {name: column, in: query, description: The header of the CSV column to read., schema: {type: string}}
        - {name: cumulative, in: query, description: Required with a unit of energy. States that the values are no meter register., schema: {type: string, enum: ["false"]}}
        - {name: sign-convention, in: query, description: "States that the CSV column is the whole net load, whatever its labels.", schema: {type: string, enum: [consumption-positive, production-positive]}}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [start, duration, unit, values]
              properties:
                start: {type: string, format: date-time}
                duration: {type: string, example: PT24H}
                unit: {$ref: "#/components/schemas/Unit"}
                values: {type: array, items: {type: number, nullable: true}}
                cumulative: {type: boolean, enum: [false], description: Required with a unit of energy. States that the values are no meter register.}
                sign-convention: {type: string, enum: [consumption-positive, production-positive]}
          text/csv:
            schema: {type: string}
      responses:
        "200":
          description: The readings are synced to the host's disk. The counts cover the whole day.
          content:
            application/json:
              schema:
                type: object
                properties:
                  date: {type: string, format: date}
                  metered_slot_count: {type: integer}
                  gap_slot_count: {type: integer}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: getReadings
      summary: Read a day's readings beside its instruction and its default plan
      parameters:
        - $ref: "#/components/parameters/Agent"
        - $ref: "#/components/parameters/Date"
      responses:
        "200":
          description: Mean watts per slot.
          content:
            application/json:
              schema:
                type: object
                properties:
                  start: {type: string, format: date-time}
                  slot_seconds: {type: integer}
                  unit: {type: string, enum: [W]}
                  values: {type: array, description: Null in a gap., items: {type: integer, nullable: true}}
                  planned_values: {type: array, nullable: true, items: {type: integer}}
                  default_values: {type: array, nullable: true, items: {type: integer}}
                  figures: {$ref: "#/components/schemas/MeterFigures"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteReadings
      summary: Delete a day's readings from the host
      description: A later delivery run takes them out of the sum, as it applies a correction.
      parameters:
        - $ref: "#/components/parameters/Agent"
        - $ref: "#/components/parameters/Date"
      responses:
        "204": {description: The day has no readings.}
        default: {$ref: "#/components/responses/Problem"}
  /v1/agents/{agent}/statements/{month}:
    get:
      operationId: getStatement
      summary: Sum each metered day of a month against its plan
      parameters:
        - $ref: "#/components/parameters/Agent"
        - {name: month, in: path, required: true, schema: {type: string, example: 2027-01}}
        - {name: format, in: query, schema: {type: string, enum: [json, csv], default: json}}
      responses:
        "200":
          description: The days that have readings, and their total.
          content:
            application/json:
              schema:
                type: object
                properties:
                  agent_id: {type: string}
                  month: {type: string}
                  days:
                    type: array
                    items:
                      allOf:
                        - {type: object, properties: {date: {type: string, format: date}}}
                        - $ref: "#/components/schemas/MeterFigures"
                  total: {$ref: "#/components/schemas/MeterFigures"}
            text/csv:
              schema: {type: string}
        default: {$ref: "#/components/responses/Problem"}
  /v1/agents/{agent}/privacy:
    parameters: [{$ref: "#/components/parameters/Agent"}]
    get:
      operationId: getPrivacy
      summary: Read the agent's privacy floor
      responses:
        "200":
          description: The floor.
          content: {application/json: {schema: {$ref: "#/components/schemas/Privacy"}}}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: setPrivacy
      summary: Change the floor
      description: The agent applies it at once. Runs that open later put the agent into a zone that meets it.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Privacy"}}}
      responses:
        "200":
          description: The floor is stored in host.json.
          content: {application/json: {schema: {$ref: "#/components/schemas/Privacy"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/agents/{agent}/opt-out/{date}:
    get:
      operationId: getOptOut
      summary: Read whether later submissions are reduced to their default plan
      parameters:
        - $ref: "#/components/parameters/Agent"
        - $ref: "#/components/parameters/Date"
      responses:
        "200":
          description: The state, with or without plans for the date.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/OptOut"}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: putOptOut
      summary: Keep the default plan on a delivery day, also after later submissions
      description: A date without plans must be from today to 60 days ahead.
      parameters:
        - $ref: "#/components/parameters/Agent"
        - $ref: "#/components/parameters/Date"
      responses:
        "200":
          description: The change is synced to the host's disk. Only a date with plans has a receipt.
          content:
            application/json:
              schema:
                anyOf: [{$ref: "#/components/schemas/Receipt"}, {$ref: "#/components/schemas/OptOut"}]
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteOptOut
      summary: End an opt-out, and offer all plans of the last submission again
      parameters:
        - $ref: "#/components/parameters/Agent"
        - $ref: "#/components/parameters/Date"
      responses:
        "200":
          description: The change is synced to the host's disk. Only a date with plans has a receipt.
          content:
            application/json:
              schema:
                anyOf: [{$ref: "#/components/schemas/Receipt"}, {$ref: "#/components/schemas/OptOut"}]
        default: {$ref: "#/components/responses/Problem"}
  /v1/agents/{agent}/schedule:
    get:
      operationId: getSchedule
      summary: Read the planned power and setpoints from the current slot through tomorrow's instruction
      parameters:
        - $ref: "#/components/parameters/Agent"
        - name: date
          in: query
          description: Returns all slots of this day instead. Without plans for it, the previous day's plan continues.
          schema: {type: string, format: date}
      responses:
        "200":
          description: The slots in order. Those without an instruction are absent.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Schedule"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/agents/{agent}/days:
    get:
      operationId: listDays
      summary: Summarize the instruction of each date with stored plans
      parameters:
        - $ref: "#/components/parameters/Agent"
      responses:
        "200":
          description: The dates, newest first.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Days"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/agents/{agent}/days/{date}:
    get:
      operationId: getDay
      summary: Read an instruction with its alternatives and the day's prices
      parameters:
        - $ref: "#/components/parameters/Agent"
        - $ref: "#/components/parameters/Date"
      responses:
        "200":
          description: The day, from the host's own disk.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Day"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/agents/{agent}/planning/{date}:
    get:
      operationId: getPlanning
      summary: Read the state and the times of a day's runs, with or without plans
      parameters:
        - $ref: "#/components/parameters/Agent"
        - $ref: "#/components/parameters/Date"
      responses:
        "200":
          description: What the host knows.
          content:
            application/json:
              schema:
                type: object
                properties:
                  final: {type: boolean, description: A run of the date is final.}
                  open_run: {$ref: "#/components/schemas/RunTimes"}
                  expected_run: {$ref: "#/components/schemas/RunTimes"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sign-in:
    post:
      operationId: signIn
      summary: Exchange the enrollment token, sent as the bearer token, for the agent's API token
      description: Works once, for 30 days after the enrollment, and only from a private address.
      parameters:
        - name: Idempotency-Key
          in: header
          description: A random secret. If the response is lost, a request with the same key gets it again.
          schema: {type: string}
      responses:
        "200":
          description: The token.
          content:
            application/json:
              schema: {type: object, properties: {api_token: {type: string}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/status:
    get:
      operationId: getStatus
      summary: Read the host's connection state and the agents that the token covers
      responses:
        "200":
          description: The status.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Status"}
        default: {$ref: "#/components/responses/Problem"}
  /:
    get:
      operationId: getPage
      summary: Read the household's page, which holds no data
      security: []
      responses:
        "200": {description: HTML.}
  /v1/runs/{id}/selections:
    get:
      operationId: listSelections
      summary: Read the selections of all agents of this host; requires the host's token
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
        - name: round
          in: query
          description: Defaults to the latest committed round.
          schema: {type: integer, minimum: 0}
      responses:
        "200":
          description: The selections of one committed round.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/HostSelections"}
        default: {$ref: "#/components/responses/Problem"}
  /health:
    get:
      operationId: getHealth
      summary: Report the connection, clock skew and damaged plan files
      security: []
      responses:
        "200":
          description: The host is running.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Health"}
  /metrics:
    get:
      operationId: getMetrics
      summary: Read metrics
      security: []
      responses:
        "200": {description: Prometheus text format.}
  /openapi.yaml:
    get:
      operationId: getOpenApi
      summary: Read this document
      security: []
      responses:
        "200": {description: OpenAPI in YAML.}
components:
  securitySchemes:
    bearer:
      type: http
      scheme: bearer
      description: An agent's api_token covers that agent; the host's api_token covers all its agents.
  parameters:
    Agent: {name: agent, in: path, required: true, schema: {type: string}}
    DeviceName: {name: name, in: path, required: true, schema: {type: string, pattern: "^[a-z0-9][a-z0-9_-]{0,31}$"}}
    Date: {name: date, in: path, required: true, schema: {type: string, format: date}}
  responses:
    Problem:
      description: |
        RFC 9457 problem details.
        - 400: invalid input; `detail` names the plan, the slot and the cause.
        - 401, 403: the token is unknown, or does not cover the agent or route.
        - 404: no such agent, plans, run or committed round.
        - 409: the agent has lost its plans or has reached a storage limit.
        - 413, 429: the size or rate limit is exceeded.
        - 503: the latest committed round cannot be confirmed, or a file cannot be read; retry.
        - 507: the plans could not be synced to disk.
      content:
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}
  schemas:
    Status:
      type: object
      properties:
        agent_ids: {type: array, items: {type: string}}
        connected: {type: boolean, description: The host's gateway is in touch with the ledger's leader.}
        refusal: {$ref: "#/components/schemas/Refusal"}
        time: {type: string, format: date-time, description: "The ledger's, or the host's until the ledger has answered."}
        time_zone: {type: string}
        warnings: {type: array, items: {type: string}}
    Weekdays:
      type: array
      description: The days on which the window opens, from 1 for Monday. All by default.
      items: {type: integer, minimum: 1, maximum: 7}
    TimeOfDay: {type: string, example: "18:00", description: Local time. An until that does not follow its from is on the next day.}
    DeviceDescription:
      oneOf:
        - type: object
          required: [type, max_power_watts]
          properties:
            type: {type: string, enum: [ev]}
            max_power_watts: {type: integer}
            min_power_watts: {type: integer, description: The lowest power at which it charges. By default max_power_watts.}
            sessions:
              type: array
              items:
                type: object
                required: [from, until, energy_kwh]
                properties:
                  weekdays: {$ref: "#/components/schemas/Weekdays"}
                  from: {$ref: "#/components/schemas/TimeOfDay"}
                  until: {$ref: "#/components/schemas/TimeOfDay"}
                  energy_kwh: {type: number}
        - type: object
          required: [type, power_watts, duration, from, until]
          properties:
            type: {type: string, enum: [shiftable]}
            power_watts: {type: integer}
            duration: {type: string, example: PT2H}
            weekdays: {$ref: "#/components/schemas/Weekdays"}
            from: {$ref: "#/components/schemas/TimeOfDay"}
            until: {$ref: "#/components/schemas/TimeOfDay"}
        - type: object
          required: [type, power_watts, max_power_watts, max_pause]
          properties:
            type: {type: string, enum: [heat_pump]}
            power_watts: {type: integer, description: The mean power without a pause.}
            max_power_watts: {type: integer, description: The highest power at which it makes up a pause.}
            max_pause: {type: string, example: PT2H}
            max_pauses_per_day: {type: integer, default: 2}
            months: {type: array, items: {type: integer, minimum: 1, maximum: 12}, description: All by default.}
        - type: object
          required: [type, daily_kwh]
          properties:
            type: {type: string, enum: [base_load]}
            daily_kwh: {type: number, description: Scales the standard profile. A home without a base_load has 8.}
    DeviceEventType: {type: string, enum: [plugged_in, unplugged, finished, skip, charge_now]}
    DeviceEvent:
      type: object
      required: [type]
      properties:
        type: {$ref: "#/components/schemas/DeviceEventType"}
        energy_kwh: {type: number, description: "What the car still needs, for plugged_in and charge_now. By default that of its session."}
        departure: {type: string, format: date-time, description: "For plugged_in, within 7 days. By default the end of the session."}
    Devices:
      type: object
      properties:
        devices: {type: array, items: {$ref: "#/components/schemas/Device"}}
    Device:
      type: object
      properties:
        name: {type: string}
        description: {$ref: "#/components/schemas/DeviceDescription"}
        setpoint: {type: string, nullable: true, description: "Its name in plans and in the schedule, such as P_deferrable0."}
        power_watts: {type: integer, nullable: true, description: The setpoint now. Null while no plan has one.}
        planned_dispatches:
          type: array
          description: The periods with a setpoint other than 0, from now through tomorrow's plans.
          items:
            type: object
            properties:
              start: {type: string, format: date-time}
              end: {type: string, format: date-time}
              watts: {type: integer}
        warnings: {type: array, items: {type: string}, description: Why its OCPP charger may not follow the plan.}
        session:
          type: object
          nullable: true
          description: The current one, or the next by the end of tomorrow.
          properties:
            start: {type: string, format: date-time}
            end: {type: string, format: date-time}
            energy_kwh: {type: number}
            remaining_kwh: {type: number, description: What the instruction has yet to deliver.}
            shortfall_kwh: {type: number, description: The part of that which is not planned.}
            unverified_kwh: {type: number, description: "What counts as delivered, but was planned while the host was last down."}
            event: {type: string, nullable: true, description: The type of the latest event that has changed the session.}
    Schedule:
      type: object
      properties:
        slots: {$ref: "#/components/schemas/Slots"}
    Slots:
      type: array
      items:
        type: object
        properties:
          start: {type: string, format: date-time}
          end: {type: string, format: date-time}
          watts: {type: integer, description: The mean of the whole slot.}
          setpoints:
            type: object
            additionalProperties: {type: number}
            description: Each device's value. A slot in which one changes is split at that instant. Absent without any.
    Day:
      type: object
      properties:
        instruction: {$ref: "#/components/schemas/Instruction"}
        opted_out: {type: boolean}
        plans:
          type: array
          description: Includes the plans that an opt-out has withdrawn. Empty if the host has lost them.
          items: {$ref: "#/components/schemas/Plan"}
        chosen_index: {type: integer, nullable: true, description: The instruction's index in plans.}
        previous_values: {type: array, nullable: true, description: The instruction's values before the amendment in force., items: {type: integer}}
        last_change:
          type: object
          nullable: true
          description: The latest amendment that gave the agent another plan. Null unless the source is selection.
          properties:
            changed_at: {type: string, format: date-time}
            previous_values: {type: array, items: {type: integer}}
        default_values: {type: array, nullable: true, description: "The default plan with the previous day's carry-over. For described devices, what they would have drawn without a run, across revisions.", items: {type: integer}}
        moved_earlier: {type: boolean, description: "Whether the plan is a revision's default one, and repeats a moved load that had elapsed."}
        moved_night: {type: boolean, description: "Whether the previous date has moved a load after midnight, which `default_values` include."}
        slots: {$ref: "#/components/schemas/Slots"}
        cutoff: {type: string, format: date-time, nullable: true}
        cost: {type: string, nullable: true, description: What the run minimizes.}
        initial_prices: {type: array, description: "Like prices, for round 0.", items: {type: number}}
        prices:
          type: array
          description: The cost of one more watt in each slot, scaled to a largest magnitude of 1. Ignores limits. Empty if unknown.
          items: {type: number}
    Days:
      type: object
      properties:
        days:
          type: array
          items:
            type: object
            properties:
              date: {type: string, format: date}
              source: {type: string, enum: [selection, nearest, recommendation, default]}
              final: {type: boolean}
              opted_out: {type: boolean}
              plan_index: {type: integer, nullable: true}
              id: {type: string, nullable: true}
              default: {type: boolean, nullable: true}
              moved_earlier: {type: boolean, description: "Whether the plan is a revision's default one, and repeats a moved load that had elapsed."}
              burden: {type: number, nullable: true, minimum: 0, maximum: 1}
    Unit: {type: string, enum: [W, kW, MW, Wh, kWh, MWh], description: Mean power or energy per step.}
    Plans:
      type: object
      required: [plans]
      additionalProperties: false
      properties:
        beta: {type: number, minimum: 0, maximum: 1, description: "Replaces the run's beta in this home's choice."}
        plans:
          type: array
          minItems: 1
          maxItems: 256
          items: {$ref: "#/components/schemas/Plan"}
    Plan:
      type: object
      properties:
        id: {type: string, maxLength: 128}
        cost: {type: number, minimum: -1000000, maximum: 1000000, default: 0, description: Lower is preferred.}
        default: {type: boolean, description: At most one plan. Without one the first plan is the default.}
        payload: {description: Any JSON of at most 12288 bytes with its setpoint series counted from midnight. It is returned with the selection.}
      oneOf:
        - title: Schedule
          required: [start, duration, unit, values]
          properties:
            start: {type: string, format: date-time}
            duration: {type: string, example: PT24H, description: The ISO 8601 duration of all values.}
            unit: {$ref: "#/components/schemas/Unit"}
            values: {type: array, items: {type: number}, description: Must cover the delivery day or its rest and may go past it.}
            sign-convention: {type: string, enum: [consumption-positive, production-positive]}
        - title: EMHASS response
          required: [plan]
          properties:
            status: {type: string, enum: [ok]}
            errors: {type: array, items: {}, maxItems: 0}
            plan:
              type: array
              items:
                type: object
                required: [timestamp, P_grid]
                properties:
                  timestamp: {type: string, format: date-time}
                  P_grid: {type: number}
                  optim_status: {type: string, enum: [Optimal, Optimal_Inaccurate, Optimal (Inaccurate), Optimal (Incumbent)]}
    MeterFigures:
      type: object
      description: Sums over the slots that have a reading.
      properties:
        metered_slot_count: {type: integer}
        gap_slot_count: {type: integer}
        planned_kwh: {type: number}
        metered_kwh: {type: number}
        deviation_kwh: {type: number, description: "The differences between meter and plan, without their signs."}
        planned_shift_kwh: {type: number, description: By how much the plan is below the default plan.}
        delivered_shift_kwh: {type: number, description: The part of that by which the meter is below the default plan too.}
    Privacy:
      type: object
      required: [min_movers]
      properties:
        min_movers: {type: integer, minimum: 2, maximum: 1000, description: The agent sends no reply in a zone whose sums may have fewer changes.}
    OptOut:
      type: object
      properties:
        agent_id: {type: string}
        date: {type: string, format: date}
        opted_out: {type: boolean}
    Receipt:
      type: object
      properties:
        agent_id: {type: string}
        date: {type: string, format: date}
        plan_count: {type: integer}
        slot_count: {type: integer}
        default_index: {type: integer}
        admission:
          type: string
          enum: [at_start, counted, if_cost_allows, next_run, unknown]
          description: |
            What the date's newest run does with these plans.
            - at_start: it has not started, and takes the latest plans when it does.
            - if_cost_allows: it counts them when its gate closes, or after that in an update if the cost does not rise.
            - counted: it already counts them.
            - next_run: it will not count them, usually because it is over. An amendment can.
            - unknown: the ledger did not answer within about 10 s. The plans are offered on reconnection.
        opted_out: {type: boolean, description: An opt-out has withdrawn all plans but the default.}
        next_run_only:
          type: boolean
          nullable: true
          description: That run will not count these plans. Null if admission is if_cost_allows or unknown.
        before_gate_closure:
          type: boolean
          nullable: true
          description: The plans came before that run's gate closed. Null if admission is counted or unknown.
        ineligible:
          type: array
          description: The plans that the home cannot follow.
          items:
            type: object
            properties:
              plan_index: {type: integer}
              id: {type: string, nullable: true}
              reason: {type: string}
    CountedAs:
      type: string
      enum: [plan, estimate, standard_profile]
      description: Only a run that an earlier release stored has estimates. An estimate is the standard profile or an earlier default plan, plus a candidate's difference from its default plan.
    Instruction:
      allOf:
        - $ref: "#/components/schemas/AgentPlan"
        - type: object
          properties:
            source: {type: string, enum: [selection, nearest, recommendation, default]}
            confirmed_at: {type: string, format: date-time, nullable: true, description: When the ledger last confirmed the round.}
            run: {type: string, nullable: true}
            round: {type: integer, nullable: true}
            final: {type: boolean}
            counted_as: {type: string, nullable: true, description: "How the run counts the agent: plan, estimate or standard_profile. Null if no run is known or lists the agent."}
    SelectedPlan:
      allOf:
        - $ref: "#/components/schemas/AgentPlan"
        - type: object
          properties:
            run: {type: string}
            round: {type: integer}
            final: {type: boolean}
            counted_as: {$ref: "#/components/schemas/CountedAs"}
    AgentPlan:
      type: object
      properties:
        agent_id: {type: string}
        has_newer_plans: {type: boolean, description: The run counts an earlier submission than the latest.}
        plan_index: {type: integer, nullable: true}
        id: {type: string, nullable: true}
        cost: {type: number, nullable: true}
        default: {type: boolean, nullable: true}
        start: {type: string, format: date-time}
        duration: {type: string}
        slot_seconds: {type: integer}
        unit: {type: string, enum: [W]}
        values: {type: array, items: {type: integer}, description: The whole plan from the start of the day.}
        payload: {description: The submitted payload or null.}
    HostSelections:
      type: object
      properties:
        run: {type: string}
        round: {type: integer}
        final: {type: boolean}
        selections:
          type: array
          items:
            type: object
            properties:
              agent_id: {type: string}
              counted_as: {$ref: "#/components/schemas/CountedAs"}
              plan_index: {type: integer, nullable: true}
              shift_index: {type: integer, description: Only for an estimate. The plan whose shift it has; moved_count counts it unless that is the default plan.}
              watts: {type: array, items: {type: integer}, description: Adds up to the round's total_watts.}
              lookahead_watts: {type: array, items: {type: integer}, description: Adds up to the round's; absent if that is empty.}
        unresolved_agent_ids:
          type: array
          items: {type: string}
          description: Agents that are counted at a plan that they have lost. They are absent from selections.
    Health:
      type: object
      properties:
        status: {type: string, enum: [ok, degraded]}
        refusal: {$ref: "#/components/schemas/Refusal"}
        agent_count: {type: integer}
        clock_skew_seconds: {type: integer, nullable: true, description: Local time minus ledger time.}
        damaged_file_count: {type: integer}
        warnings: {type: array, items: {type: string}}
    RunTimes:
      type: object
      nullable: true
      description: An expected run has the wall-clock times of the most recent first run.
      properties:
        start_at: {type: string, format: date-time}
        cutoff: {type: string, format: date-time}
        starts_early: {type: boolean, description: The run starts before start_at once all homes have plans.}
        exclusion:
          type: string
          nullable: true
          enum: [enrolled_later, min_movers, too_few_homes, exposure, null]
          description: Why the agent stays out of the open run.
    Refusal:
      type: string
      nullable: true
      enum: [revoked, incompatible, null]
      description: Why the gateways refuse this host. A removed home is revoked, and its submissions get 403.
    Problem:
      type: object
      properties:
        type: {type: string}
        title: {type: string}
        status: {type: integer}
        detail: {type: string}
