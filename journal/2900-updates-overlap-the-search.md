# 2900: Updates overlap the search

**Problem.** With 200,000 real homes of which nine in ten revise before the gate, 1% came 44 s after it. The search began at +20 s, and at +39 s with homes that keep failing.
An update awaited slow homes in its roll call (6-8 s) and again in its poll (4-8 s), the gate had two or three updates, and no move ran meanwhile. The simulator shows the same at 3,000 homes.

**Mechanism.** The roll calls of an update await nobody, and alternate with moves. Relays report who is still pending, and moves skip the waiting homes, so their held replies survive.
If many have replied, a partial update opens them at once. It leaves 40 novel homes per set of changed parts, so that the stragglers can be opened later. Each sum obeys the disclosure rule by itself.
No round is proposed until the last update, so the gate's plans are still judged against round 0. After 16 s the search pauses for the stable homes that are still pending.

| option | why not |
| --- | --- |
| A waiting home answers a move's poll with its update | It pins every draft against the home's disk budget, and samples skip most cohorts |
| Publish rounds while under 0.5% wait (built, removed) | Each round voided the last slow homes' replies. At 40,000 homes, 91 stayed out through three rounds, and 1% took 24.8 s |
| A second partial update as soon as most have replied (built, restricted) | It loses 3-8% of the cohorts, whose slow homes need another 6 s |
| After an outage, search once nine homes in ten are back (built, removed) | One run of `heavy_tail` with 40,000 homes, seed 4, took 76 s instead of 32, with 2,916 homes waiting through 40 moves. It was not repeated after the removal. The runs with an outage in the last column below had this option |
| Reuse the replies in a retry | Not built. A holder releases a nonce once, and masks are forwarded during the check |
| Search nearer the cutoff | Not changed. Of the 36 s at 200,000 homes, 20 are the ledger's margin, and the last bound needs 5-12 |

Single simulated runs of `mixed`, with `--rise 250`; F is `--repeated-failures`. Times are to 1%, from the gate or the last arrival.

| homes, seed | ef238223: s; gap, %; polls | first version | with the later changes |
| --- | --- | --- | --- |
| 12,000, 5 | 31.0; 0.04; 116 | 9.0; 0.03; 84 | |
| 12,000, 4, F | never; 1.32; 131 | 28.6; 0.50; 146 | 25.4; 0.39; 105, and without rounds in the overlap 54.0; 0.30; 158 |
| 12,000, 2, F | 0.19; 190 | 0.41; 233 | |
| 3,000, 1 | 14.9; 0.07; 76 | 23.3; 0.16; 78 | |
| 3,000, 2, F | 0.25; 160 | 0.76; 306 | |
| 3,000, 7, F, no rise | never; 2.51; 117 | 17.1; 0.95; 188 | |
| 40,000, 41 | 25.7; 0.03; 80, in 79 iterations | | 23.5; 0.02; 79, in 78 |
| 40,000, 42, F | never; 3.99; 37, in 36 iterations | | 51.1; 0.25; 109, in 117, with rounds in the overlap |

The last column also has other changes of the search and of the steps. Seeds 41 and 42 were new, but seed 41 then guided two changes.
Seed 2 has revisions until the cutoff. It ends worse because the search converges sooner, and later updates that raise the optimum no longer fit.

**Wrong guesses.** That a partial update must defer every change that is not novel: that left 10% of 200,000 real homes for the last one.
That a home which has answered without a valid reply cannot make one: its holder had been replaced.

**What stands in the way.**

- A replaced holder voids the held replies of its cohort. At 40,000 homes, pending homes fell from 100 to 12 between +8 s and +16 s instead of to 0, presumably for that reason. Opening a held reply with its old holders is untried.
- A refinement needs about 25 iterations of 0.5 s, and the field pauses the root for 5 s. So 40,000 homes cannot reach 15 s however early they start.
- A last update that loses one cohort is repeated with new replies, for 10 s without a round (12,000 homes, seed 4, twice).
- It awaits stalled holders for 1-2.5 s. A zone with fewer than 80 like changes has no partial update.
