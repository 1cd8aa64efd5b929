# 2020: Runs without a bound, and the waits around the gate's update

**Problem.** The search had changed since the last field measurement. The first 14 simulated runs of 40,000 homes on new seeds all ended within 1%, but two had no bound.
One of them ended at 0.94%, and at 1.18% when it was repeated: an annealing had stopped on an extrapolated bound. It now ends at 0.29%.
All figures here are single simulated runs, so they do not depend on the machine. [performance.md](../docs/performance.md#field-conditions) has the final sweep.

## No bound

| cause | change | effect |
| --- | --- | --- |
| A relay keeps an awaited poll open while answers arrive, because that means overload. Thousands of slow homes look the same for 6 s, so the last poll passed the close | A move's poll ends after half of the remaining time, and 12 s instead of 8 are kept for it | Both seeds have a bound |
| In 20 s windows with a changing fifth of the homes delayed, a new root's probe gave a slightly better total, and no bound followed | Near the close, every move voids late replies and bounds the homes that answer | Of 90 such runs, 12 had no bound with the second half of that alone, and 4 with both |
| The search stops up to one move before the time that is kept for the bound. In that interval, the bound was taken with an update that did not fit | The update is reverted as soon as the search has no time left | Found later, on 323 transformers; that seed has a bound |

In three of the four, the gate's update took all the time and no move was made. **Wrong guess:** that a bound from the last move would suffice. Its late replies ruled it out.

## Waits

| wait | cause | change | before; after |
| --- | --- | --- | --- |
| A paused root was replaced, and its successor awaited the update's slow homes again | The lease counted idle roll calls, but not that wait. A root that had led the whole afternoon kept its role by accident | The lease is the time to repeat the work, up to 8 s | 15-18 s; the 5 s of the pause |
| The update after an outage, 12,000 homes on 87 transformers | A postponed gate collected no replies, and holders that were chosen among the few survivors were slow | It does, and those holders yield to prompt ones. Not measured apart | 31 s; 4 s |
| The annealing's sweep | It awaited homes that were offline or stalled, and then each stalled role | It awaits only homes that are known to be slow | Field: 10 s; 7.8 s. Standard faults: 10.1 s; 0.2 s |

**Tried and dropped:** publishing the gate's update with the first move, so that a new root need not repeat it. That saved 3 s of a paused root under a refinement. But an annealing has then moved only its sample,
and a new root extrapolated from that: the peak rose from 48 to 68 MW, and the run gained nothing.

**Not done.** One device with a wrong mask voids its cohort's part of an update, and the retry awaits all slow homes again: 6 s, in 2 of the first 7 traces.
An update after the gate pauses the search for up to 8 s, even for one large site.

## Transformers

The known miss of 24 nodes did not recur. Of three runs with 12,000 homes, each left one node overloaded. For the node that I checked, its four offline homes made the limit infeasible: the outside bound was 205,457 W, and the search reached 205,458.
The score now counts such nodes apart. The first run of 40,000 homes was too slow to finish, because a checker rebuilt the topology for each holder: 84% of its time. Otherwise the simulator's profile is flat.

Of the next three runs of 40,000 homes, one met every limit, although 96% of its homes were offline until 147 s. One exceeded an infeasible limit, and another by 285 W of 300 kW through five waiting homes.
The third missed a limit by 104 W that was 251 W above its outside bound.
