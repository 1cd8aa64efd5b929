# Inputs are applied, refused or named

**Problem.** Files taken from other projects' issue threads were accepted with exit status 0 and then meant something else. A
limit from 22:00 to 02:00 ended at midnight, `export limit (kW)` became a minimum import of 150 kW, a feeder's `from` and `to`
were ignored, and prices replaced a schedule's `peak` by `price`. Except where a figure is given, the options were compared by reading.

## Prices and the cost

| Option | Verdict |
| --- | --- |
| Keep the cost and store the prices | They would be dropped silently |
| Refuse when a run opens | Inputs that an earlier release stored would stop the scheduled run |
| Refuse when inputs, a schedule or a run are submitted | Chosen |

On the way: `inputs set --cost peak` stored nothing, because `peak` equalled the implied cost of empty inputs.

## Rows after midnight

The horizon is unknown when inputs are stored. Accepting any length would read 100 values on a 96-slot day as a short
lookahead, so only one more length is valid: the day and 24 hours, which each run crops. My first rule repeated every curve after
its last row. That puts the 22:00 limit on the next evening too, so a limit that passes midnight now ends with its rows.

Overlapping limits take the strictest value. That alone would merge the rows of two nodes or directions, so a limit with a
column of differing labels is refused until a filter selects some.

## Nodes

A node is enforced at any size if it divides no zone. The planner runs in the state machine, and a log of an earlier release
must replay with the same zones, so the rule is a flag of the stored grid.

## Large EMHASS submissions

Sixteen results of 552 steps are 4.6 MB from `jq`, and 132,000 values. Plans are now parsed one at a time, and keep one value per step.
The first version bounded only the values: one plan with 79,000 long payload fields (8.0 MB) ended a host with a 64 MB heap.
With 2 MiB of text per plan, that host survived eight shapes of 8 MB, also five at once, of which it disconnected three. CSV keeps its limits.

## `variants`

399 variants of eight files (limits, prices, grid, homes, a sheet and EMHASS JSON) gave no crash. They found an interval with a
blank limit that was dropped silently, two refused spellings of a price's unit, and two messages with the wrong cause.

## UFTP

The schema says that the sender and the sequence number "should be unique". Every day and node started at 1. The time of
finalization would survive a restore, but two runs can share a cutoff. The date, the run's number and the node's number are used.
