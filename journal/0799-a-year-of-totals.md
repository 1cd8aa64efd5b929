# 0799: No protocol hides a constant load whose attendance varies (D10)

**Found by** the measurement of journal 0431.

**Promises.** (a) A total is exactly the sum of the counted plans, and a home without one is counted at a public profile. (b) A home with punctual plans is counted at one of them, and so are `min_movers` late homes in an amendment.
(c) The operator reads each date's total, and which homes it counts at a profile.

**Claim.** Any system with (a) to (c) gives the operator the loads of m homes after about m days, if all loads are constant and the attendance of those m varies.

**Proof.** Let each home have one plan, the same every day, and let x(h) be that plan minus its profile. By (a), a day's total is a constant plus the sum of x(h) over the counted homes among the m. By (c) the operator knows that set,
and by (b) the homes' attendance determines it, not the system. Each day is thus one linear equation per slot in m + 1 unknowns. Two days whose sets differ in one home already give that home. If each home attends with probability 1/2, a
new row lies in a given proper subspace with probability at most 1/2, so the rank is full after at most 2(m + 1) days on average.

The proof needs no batch and no late plan. Batches only add equations, so opening fewer of them, or hiding their sums, delays the leak by their number per day. With `min_movers` or more waiting homes, (b) forces at least one.

| give up | result |
| --- | --- |
| (a) | Noise, which must grow with the number of days |
| (b) | A home that has once been absent stays at its profile |
| (c) | The operator cannot list the homes that are offline, and its gateways still see them |

Loads that vary from day to day act as noise. docs/privacy.md has the measured R² for both cases.

**Test.** `RemainingExposureTest.aYearOfBatchesHidesAHabitualLatecomer`, an expected failure.
