# 2791: A change of billed energy dropped devices, opt-outs and the instruction

**Found by** a model tester, who followed the manual: `remove`, `invite`, `join --restore`.

**Cause.** The home got a new agent number. Backups, tokens and every file of the data directory are bound to that number.

| option | verdict |
| --- | --- |
| Renumber the data directory | Every store needs a conversion, and the results still count the old number, so the final instruction is lost |
| Change the energy in place | Stored totals include the standard profile, so their sums would no longer be exact |
| **Give the number back, and keep the earlier energy for dates with a run** | Chosen: from then on it is a `replace` |

The number returns only to the same id and secret, after a removal by the operator, on a host of its own, and with the same fallback curve. The first two options were rejected by reading, not built.

**Open.** A home that no retained run lists is erased within an hour of its removal, with its backups. If that precedes `join`, it gets a new number. So does a home that an earlier release has removed.

**Test.** `EnrollmentRoutesTest.aChangeOfBilledEnergy...`. **Cost.** Two fields in the registry's snapshot, one record per change, and a map lookup per agent when profiles are summed; not timed.
