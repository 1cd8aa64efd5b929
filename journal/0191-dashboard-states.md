# Warnings, staleness and savings in the dashboard

## Problem

Replaced runs, empty runs and unmet limits looked healthy, a paused replica looked current for 15 s, and the previous
user's figures returned after a sign-out during an outage.

## Decisions

| Question | Rejected | Chosen |
| --- | --- | --- |
| Who decides that a run is in trouble | Rules in both the script and `status`, which would drift apart | The replica returns `warnings` with next steps, and both print them |
| Discarding data on sign-out | `location.reload()`, which ends on the browser's error page if the replica is down | One session object and the content element are replaced; late responses of the old session are dropped |
| Noticing a paused replica | A short request timeout, which would never load on a slow link | The page is marked outdated once a poll is pending for 2.5 s, and the request continues |
| The cost axis | The ledger's exact integers, for which the chart had no ticks | The value that `solve` prints, drawn after division by a power of ten |
| The report's gap | The dashboard's certified gap, a share of the possible saving | The very string that `solve` prints, passed from Java |
| "Before" of a repeated day | Round 0 of the run that stands | Round 0 of the day's first final run that homes joined |

The rejected baseline was built first, and understated the saving, because some homes join a repeat at random plans.
With 600 homes, all online, the first run started at 1,145 kW and its repeat at 1,068 kW.

## Found only in the browser

- Without a run id the report's chart key was `undefined`, which equalled the key of a missing chart, so nothing was drawn.
- A fifth panel for versions squeezed the schedule into three lines per value. Versions moved under the replicas.
- The sticky error banner covered the heading that had just received the focus.
