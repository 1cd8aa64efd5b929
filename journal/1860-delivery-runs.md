# 1860: Metered delivery as a run of updates

## Problem

The ledger compared plans with default plans and never saw a meter. In a trial with generated loads, 20 of 101 homes that ignored their instructions
would have turned 335 kW into 474 kW unnoticed. The sum of the readings had to be exact, private under I5 together with the date's other totals, and
safe against repeated, late and corrected readings, without a second copy of polls, masks, roles or tokens.

## Options

These were compared on paper; only the last was built.

| Option | Reuses | Why not |
| --- | --- | --- |
| A one-shot masked sum outside any run | Masks | Needs its own election, retries and record of who is counted. A second sum minus the first can be one late home |
| An independent run whose "plan" is the deviation, from zero profiles | Everything, with an unchanged member | Its novelty ignores the plans. If all homes but one meter exactly their default plan, round 0 minus the result minus the sum is that home's change |
| An amendment whose plan source returns the readings | Everything, with an unchanged member | Readings equal to the plan look counted already, so the coverage is unknown. Frozen slots, the lookahead and local costs all get in the way |
| **A run that inherits the result's tokens and seen history, with its own `MemberLoads`** | Everything but the member's 200 lines that name a load | Chosen |

A home with readings is `waiting`, and one update takes it from its counted plan to its metered load. The next run of the date inherits these tokens, so a
late or corrected reading is another update and a repeated one is none. The root needed three conditions: it is always blocked, follows an update by a roll
call, and may raise the cost. The coordinator, the relays, holders and collectors are unchanged.

## Decisions within it

- **Coverage costs no new word.** A result's final tokens have no tags, so the ledger can start from any total. It zeroes the local cost and the moved count. A metered load then has its gap
  count as local cost and counts as moved, which gives homes and gaps per zone. Adding the gaps to the plan's own cost was rejected: the sum of squares would give away the cost of a sole home with gaps.
- **No coverage per slot.** Two such vectors, before and after an update, differ by single homes' gaps. Gaps count at the plan, and only their number is summed.
  What remains is that a slot's sum hides a home only among those with a reading there.
- **A metered load is stored with the splices** before the reply, so its token resolves after any later correction. The readings themselves then need no versions.
- **The catalog hides delivery runs** from every lookup by date or id, so no rule on results, amendments or the four unfinished runs had to learn of them. A planning run
  for the same date ends one at once, because two runs cannot extend one seen history.
- **Retention.** Three runs a day would have tripled the totals that are kept forever, and each would have prolonged the seen history by a week. Replaced runs are deleted after a week, and none prolongs the history.
- **06:11.** The first choice, 06:07, fell into the window of the quarter-hourly amendment at 06:08.

## Measurements

`fleet benchmark --scenarios delivery --round-trip-ms 40 --homes-dir /dev/shm`. A tenth of the homes ignore their instructions, a twentieth report nothing, a tenth have gaps, and all readings have
up to 150 W of noise. The second run follows late, repeated and corrected readings. Every sum, home count and gap count equalled the one from the inputs, and no online home was missed.

| Homes, machine | Under the standard faults | Second run, no faults | Operator's CPU, first run |
| --- | --- | --- | --- |
| 8,000; 4 shared cores | 20.1, 21.7 s | 3.8, 3.8 s | 8 s |
| 40,000; 32 quiet cores, 4 gateways | 22.5, 23.5, 21.2 s | 4.3, 4.0, 3.7 s | 27-32 s |
| The same, without the wait of the closing roll call | 21.8, 21.1, 31.6 s | 3.6, 3.6, 3.8 s | 27-42 s |

At 8,000 homes, 16 of the 20 s were two waits of 8 s for homes that are connected but silent: before the update, and before a second one or the close. I expected 8 s from dropping the
last wait. It gained nothing at 40,000, presumably because there a second update takes its place, and was reverted. The remaining waits are what keeps a slow home from being stranded among fewer than k.

Readings without noise are not novel, so k random homes per zone stay out, as for any update. `DeliveryTest` has that case.

## What a review found

- A model reviewer withdrew the readings of 30 of 50 counted homes, and the next run had the same total and nobody waiting. A home without readings was `no_plans`, whatever its token named.
  It now waits for its planned load. The host keeps a tombstone, because the readings that a new disk lacks must stay counted.
- That fix exposed a second fault. A standard profile is in no seen token, so readings equal to it, and a return to it, counted as novel. The result's plan now always belongs to the span.
- After a first run with `--only-if-met`, round 0 is optimized. Such a date now has no baseline, instead of one that understates the flexibility.

A simulator seed found that readings equal to the standard profile counted as one of a group's k
changes, as every join does. Counting them as no change failed the audit too: a changed token with a
zero sum reveals the load. Such readings are now not counted, which changes only the coverage.
