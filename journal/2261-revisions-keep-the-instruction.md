# 2261: A revision keeps the instruction (M1)

A model tester's 30 cars reported less energy than planned, and drew 94 kW under a cap of 39. A revision drew 16 new candidates, and the home chose among them by prices, which a cap makes low in exactly its slots.

A revision now has one candidate that shortens, extends or shifts the instructed runs as little as possible, and takes capped minutes last. The home follows it, and offers it to an update.

| Option | Result |
| --- | --- |
| Find that candidate by its distance from the instruction | Rejected: slot means cannot tell two starts within a slot apart, and a long run at low power can be nearer than the shortened one. It has a mark |
| Always follow it while waiting | Rejected: a home that revises while a run moves it would stay where it was. Under a later round it takes the candidate with the least load under caps, and then the least misplaced energy |
| Apply that rule also under the round that the revision knew | Tried. `CarHistoryTest` then saw a smaller need add load in other minutes |
| Delete the choice of a frozen night by price | Tried. Submitted plans with a new night load then all took midnight. They keep the choice, among the candidates with the least load under caps; generated plans never reach it |
| A car that arrives after its planned run starts at once at full power | Tried. It now takes the lowest power that suffices; see journal 2272 |

Tests: `DeviceRevisionsTest.lessEnergyShortensTheDispatch` and the three after it, `CandidateGeneratorTest`.
