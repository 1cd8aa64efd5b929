# The host does exact arithmetic or refuses

## Problem

The host inferred cars, batteries and heating from power curves, with thresholds such as three quarters of a load. Sixteen known issues and six finds of model testers came from that.
Pairs of the old tests sent identical requests and expected opposite results, for example heating that starts at once and a slow charge, so no threshold could have been right.

## Choice

An instruction is the served record until the current step, and then one candidate. Everything else is a filter on candidates, or a sum of setpoints.

| Decision | Owner |
| --- | --- |
| Whether a submission continues the instruction, and what it means for the night | `Acceptance` |
| Which candidates a home can still switch to | `Eligibility`, `AdjacentDates` |
| What the previous date adds | `CarryOver` |
| The instruction | `HomeSchedule.derivePlan`, `CandidateChooser` |
| Each transition of a date's versions | `PlanEditor`, `HomeBackups` |

## Options

| Question | Rejected | Chosen |
| --- | --- | --- |
| When a revision starts | At the second of its arrival. A charge from 19:05 that arrives at 19:06 would show 14.68 of 14.8 kWh, and no later plan from midnight could repeat that record | At the start of the planner's current step, within the current slot. The record can then claim a part of one step that the device missed |
| Whether a switch may start a load in the current step | Yes, as for a revision. An opt-out at 20:14 would lose 14 minutes of a charge that the host chose itself | No |
| Steps shorter than a slot in `payload` | Longer arrays. Every reader that indexes by slot would be wrong | The value in the middle of the slot. The schedule is exact |
| The carried change | A function of the two current plans. Without named loads it needs the load's share of the power, which is the old guess | The next date's version keeps the night that it last saw, and sums the exact differences |
| `overlap=replace` | Only where both dates run the device. A rolling optimizer that moves the charge out of the night sends zeros there, and the car would charge twice | For every device that the submission names |
| A battery | A device with runs. Both dates run it every morning, so each daily plan would need `replace`, which cancels the car | The next date's series applies from midnight, as before |
| The night's length | The run's lookahead. With `--lookahead-hours 0`, the next date's plans would cancel every night charge | At least 12 hours |
| A revision that ends before the night does | Cancel the night's loads, which lost a charge in a regression case; keep them, which repeats a moved one; always refuse, which leaves a planner of whole days no remedy | Refuse if the omitted slots have a named run, or differ from the default plan |
| Reserved plans | Choose a version whenever an instruction is derived, as before. Two finds came from checks that one such path lacked | They become current once, when a later run opens, by the check of a submission |
| Recognizing an old disk | The list of instructions that the disk has served. A host that is off from a run's close until hours later would take its own backup for another disk's, and rewrite those hours | The disk records the number of each backup that it writes |
| A restored instruction | A special case beside stored versions, as before | A version with one candidate |
| When to keep the record | Only from midnight, which saves two fsyncs per change. A record that is sometimes stale needs a flag that survives old disks | Always, except for imported plans before their day |

## What failed

Of the first 15 seeded histories, 5 failed. In four, an old disk kept its own record from the start of the slot in which the process began, which put up to 14 minutes of an old plan into the past.
It now keeps its record only from the next slot. In the fifth, a host that still knew a lost run wrote an empty backup. A replaced run's backup now has the current instruction.

A model tester then found five wrong instructions, all of them around `overlap=replace`. It was a property of the latest submission, so the next revision brought the replaced run back.
A replacement is now a coverage in the carry-over, which lasts until the replaced date is submitted again.

A record's hash code marked whether a candidate had changed. It is linear in the steps, so two schedules can collide. A CRC has replaced it, and one test of a lost disk then failed that had passed.

For a rolling optimizer that sends the same candidates to two dates, ordering the later date's submission first gave three more wrong instructions: each date still chose among its own subset. That request is now refused.
