# 2267: An event erased the statement's shift (M8)

A model tester's 16 cars were unplugged in the morning, and the 205 kWh that they had shifted became 0. A revision's default plan repeats the instruction in the elapsed time.

A generated default plan now has offsets, which restore the earlier default plans there. Keeping only the elapsed time would count a waiting car twice, at 18:00 and again from the event on, so the offsets also remove what the record has drawn for the session.
They are stored with the plan, so they survive when the plan is checked again. A hidden 17th candidate needed no new field, but `GET plans` would have listed a plan that lacks energy.

Submitted plans have no sessions by which to count energy once, so their revisions still state their own default. Tests: `DeviceRevisionsTest.anEventKeepsTheShiftAndTheBurden`, `CarHistoryTest`.
