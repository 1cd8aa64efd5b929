# 2380: The charger driver reconciles

## Problem

A model tester ran a simulated OCPP 1.6 charger against a host. In nine ways the car drew nothing or too much, while the host reported its planned power, no shortfall and `ok`.
The driver reacted once to each message, and took its own plan for what was delivered.

## Mechanism

Messages only update a stored record: the limits of the accepted profiles, the transactions, and the car's presence. Each poll compares that with the car's log, its plan and its need for a transaction, and repeats what differs after 10 to 160 s.
Undelivered energy is recomputed from the record each time, so a late `StopTransaction` needs no undo. It becomes an entry of the device's log, and the planner does the rest.

| Question | Rejected | Chosen |
| --- | --- | --- |
| The time of a `PowerLoss` stop | Its timestamp: a charger can stamp it at boot, minutes before the router is back, and the whole outage would count as charged | The start of the silence. Energy can be planned twice, but is not lost |
| A silent charger | Wait for the reconnection: one that never returns has no shortfall | Account against its stored profile, at most every 15 minutes |
| An outdated profile allows more than the plan | Ignore it: a charge that moved by an hour would get an hour more | It offsets the session's losses. It does not cancel a later dispatch, because the log has no credit entry; the car then stops when it is full |
| A profile without a response | Assume either outcome | The lower of both limits is stored before it is sent |
| `SuspendedEVSE` in a dispatch | Always undelivered: a charger that sends no new status would charge all night | Undelivered after `Charging`; otherwise a warning after 5 minutes |
| Losses of seconds | Report each: every remote start would revise the counted plan | They add up to a minute first |
| The charger's lowest current | A second input of the planner, which a restart would have to know before its first pass | The description's `min_power_watts` is raised, so it is visible and backed up |

## What was checked against OCPP 1.6

The specification's text was available only as quoted in implementations' issues and in summaries. They confirm that the criteria of `ClearChargingProfile` combine by AND, and that profiles stack by level.
One vendor rejects a remote start in `Finishing`; such a charger gets a warning and a shortfall. That a missing stop reason means `Local`, and that a key may be hexadecimal, are from memory of the text and from the tester's scripts.

## Tests and cost

`ChargerHistoryTest` runs two nights per seed against `ChargerModel`, which has no code of the driver. Its first 5 failures in 16 seeds were the test's: it read the shortfall in the last minute, when the next session is shown.
Of 90 more seeds, one (seed 51) failed: a charger stopped at 0 A while offline and then booted, and that counted as a departure, which discarded the stated energy.
The driver now derives the car's state once a minute or after a change, instead of every 2 s. It writes its record at each change and every 15 minutes. Each connection costs three more `ClearChargingProfile` requests, between which and the new profile the charger has no limit.

Limits that remain: the meter is not read, so a `ChargePointMaxProfile` or a car that draws less than the limit is not noticed. A car that leaves and returns while the charger has no power looks as if it had stayed.
