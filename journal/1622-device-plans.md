# 1622: When the host writes plans

## Problem

Generated plans must follow descriptions and events through crashes, restores and wrong clocks, without adding rules to those of journal 1380.

## Choice

`DevicePlanner` has no state. It submits ordinary plans, with `elapsed=ignore`, `overlap=add` and `night=served`, whenever a date has none, the digest of its tasks has changed, or the instruction
does not complete the tasks. It runs after each change, once per slot, when the backups have been read, and when a run opens. The energy that is still needed comes from the served record.

| Question | Rejected | Chosen |
| --- | --- | --- |
| When to revise | On each request only. A crash between the description and the plans would lose the change | Compare and repair |
| What to compare | The digest alone. Under a fast clock, tomorrow's first plans skip windows that have not opened, and their digest is right | Also the instruction |
| A revision's candidates | All new. Every plug-in would make the home wait | Every second one keeps the tasks that are still completed, so a punctual plug-in stays `selected` |
| A revision's start | The current minute, which the device has partly missed | The next one |
| Events | A state per device, such as plugged in or not | A session that replaces those it overlaps, so the generator knows only windows and energy |
| The lookahead's power | With the next date's default plan. All boilers at 10:00 would be a fixed peak that never happens | The base load and the heat pump |
| A heat pump after its day | Setpoint 0, as for a car. A lost description would switch the heating off | No setpoint |
| A lost disk | Describe the devices again | Each backup has the descriptions |

## Measurements

200 enrolled homes in four host processes were described once, and ran for seven days from 2027-03-25 with clocks that were advanced from day to day. One process was killed before three of the runs.
In each run all 200 were `selected`, and their instructions summed to the total exactly. All 1,400 sessions had their energy by the departure, at powers within the charger's limits.
The peak fell from 984-987 kW to 395-427 kW, and was at most 432 kW in the lookahead.

Then every car of such 200 homes reported a plug-in with 60-140% of its described energy, after both dates were final. The peak of the instructions rose from 398 to 435 kW.
The choice of a frozen night saw only that night's prices, so I expected it to put most cars back into the evening, which was wrong. It now weighs the whole plan, and every second candidate of a revision
prefers the planned minutes. With both changes the peak rose from 397 to 422 kW. That is one run each, and the two changes were not measured apart.

Deriving an instruction rebuilt each candidate's curve dozens of times. A version now keeps its curves until the next garbage collection, so an idle host keeps none.
CPU time for a home with three devices, three repeats in one process each, on a shared machine:

| | before | after |
| --- | --- | --- |
| List the devices | 11-17 ms | 4-5 ms |
| The check of each slot | 19-36 ms | 8-11 ms |
| An event | 191-201 ms | 57-82 ms |

Half of the rest checks every candidate's eligibility, which a read does not need.
