# 1903: Which known issues are limits

Each argument says why no implementation of the invariants avoids the case. The tests now assert what the product does and reports.

**A habitual latecomer** (`RemainingExposureTest`). Round 0 lacks a late home and the result has it. Both are exact (I2), and the operator must know who is in each (I8). Moves keep their energy, so each date gives one exact equation in named homes.
If their loads are constant, as many dates as homes solve it, whatever k is. This is the observer who knows that the others repeat their plans. Noise would prevent it but breaks I2. Fixed groups that are counted all or none would too, but one absent home would keep its group out.
With 38 such homes among 500, a year explains all of a constant load, and 88% of one that varies.

**Step matching** (same test). A shifted appliance leaves four equal steps in any exact sum that has it, and no count at a holder can see steps. It is the limit of a slot that few homes affect.
The decoder finds 2.8% of 500 homes' changes in the sums that roles open, without names and without knowing which guesses are right, and none in the rounds. A higher k lowers that share, but no k makes it zero.
Two sums of one collector can differ by one home. That is a trade-off: unpublished sums use no novelty; if they did, the gap at 120 homes would about double (5.4% against 2.9% with every improvement published).

**Revisions until the cutoff** (`FieldTest`). Fewer than k changes cannot be opened, so the root cannot know them. **This test also hid a bug:** with all field faults it ended at a gap of 8.6%, of which 5.5 points came from an outage that did not postpone the gate (1904).
It now requires a committed gap below 2% and a real one below 4%, and that fewer than k homes wait, each of them reported.

**Hosts that stall until the close** (`ClaimCoverageTest`). A bound is a statement about one poll of every connected home. With slow homes that poll takes up to 8 s, and if every host stalls before it, the root included, nobody has its answers.
Making it precede the first round would delay every run's first result by that time, and the stall could come earlier still. A bound with all homes fixed equals the peak, and would read as a gap of zero. The run keeps its round and claims nothing. This is an exception to the aim that every `peak` run has a bound.

**Not inherent:** `InheritedPlanTest`. I5 would permit all but 8 homes to return, and the coin leaves 32 to 63. It stays a known issue. I first argued that a return to earlier prices (`EarlierResultTest`) is inherent, where 11 to 51 of 150 homes keep a costlier plan. A model reviewer rejected that for the same reason, and accepted the four above.

## Review of earlier changes

By a model that did not write them.

| change | result |
| --- | --- |
| The stable reserve | Sound: equal dates give equal rounds 0, now audited. An absent reserve home exposes its punctual substitute in the difference of two dates, in place of itself. That is the stated limit of repeated default plans |
| Mask keys from cohort and index | Sound. A member derives its key with its own cohort and index, so under any other claim a holder computes a mask that nobody has used. Nonces are released once per index, and a new key does not reset that |
| `EmptyFirstRunTest` | As strict. The split of 8 follows from the rule, and the total is still checked to the watt |
| `LatePlanTest` | It had moved one assertion into an expected failure. That assertion is back (1900) |
