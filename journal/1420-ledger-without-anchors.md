# The ledger's run state without anchors

**Problem.** The ledger stored anchors, released batches, sketches and guards for each run, switched its rules by the format of each entry, and kept a
chain of ancestors. Its package had 4,870 lines (3,905 now), in which `usesFormat6` decided unrelated rules, and the order of two dates took 20 functions.
With 96 amendments a day, each one also copied every token into its round 0, copied every backup, and pinned all its ancestors against the retention budget.

## Seen tokens

| option | bytes per token | why not |
| --- | --- | --- |
| Keep each total's `TokenUpdate` lists | 8, plus a bit set of the roster per nonce | A total after 64 iterations has up to 64 bit sets: 8 MB at 1,000,000 homes, and a lookup scans them |
| Sorted agent numbers beside full tokens | 20 | Over twice the size |
| **One bit set with ranks per total, and a byte that names the nonce** | 9, plus 1.5 bits per agent | |

The sizes are computed, not measured. A history is stored once, and runs name it by key, so a reopened, cancelled or fresh run continues it without a merge. It uses agent
numbers, so roster and zone changes need no mapping; the sketches needed one for each. An incomplete history still counts totals, because the coordinator drops late replies by that count.

## Rounds and backups

A round now stores the tokens that it replaced, and earlier rounds follow backwards from the latest table. Round 0 stores none, so an amendment that moves 1% of the homes stores 1%.
An amendment with an unchanged roster shares its base's table until its first round. It names only its base, and takes over that run's backup file instead of copying it.
A backup may now be replaced, so the file is compacted once half of it is garbage. Retention counts results before replaced runs; otherwise one day's amendments would displace the previous days.

## Two dates

| option | why not |
| --- | --- |
| Predict at each opening which run may close first, and delay or freeze | The earlier rule. Nobody could predict it from the docs, and an outage past both cutoffs still left load uncounted |
| End every open run of the earlier date, also one without a round | A first run would end at the standard profiles, and no home would have a plan |
| Change the freeze of an open run in place | Hosts cache a run's definition by its key |
| **Close a run that has a round; open one without a round again** | |

The freeze is derived from the later date's runs and not stored twice. A fresh run of stand-ins is exempt, as before: it is an experiment, and backtests of adjacent dates would end each other.
The cost: a first run that is still before its gate ends at the default plans if the next date starts then.

## The baseline

The operator no longer gets the sum of an update, so nothing separates a revision from a move.

| option | why not |
| --- | --- |
| Commit the gate's update as a round, and use it as the baseline | It can raise the cost, which no round may. It would also use up novelty |
| Publish the sum of the latest default plans | A second total that few homes can change, outside the disclosure rule |
| Carry over the previous result minus its first round 0 | Tried first. The profile of a home that an amendment had added counted as moved load, which a test found |
| **Round 0 of the first run, minus what each run of the previous result has changed in its lookahead** | |

The day's own baseline is as before. Only the load carried over from the previous day changes: revisions of that night now count as moved load. The operator's guide says so.

## The bound

The ledger refuses a bound above the round's peak, unless the round violates a limit. A bound holds only for totals that meet the limits, and a lower limit can put all of those above the present peak.

## The default gate of a manual run

It was first resolved to an instant, 2 minutes after `start_at`. But `run --cutoff PT1H` starts as soon as all homes have plans, 30 minutes before its `start_at`, and
then did nothing for 32 minutes. A default gate now moves forward with an early round 0. One that the operator has named stays.

## Round 0 overtook the previous date's result

On real processes, the next date's total at 01:00 was 208 kW instead of 400 kW. Its round 0 was polled within 50 ms of the previous date's final entry, before the run list had told the hosts,
so their plans lacked the moved load. A fixed pause was the earlier remedy, at 30 s. Now a host that knows a closed run of the previous date fetches that result before it answers round 0.
