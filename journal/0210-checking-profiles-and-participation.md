# Checking standard profiles and participation

## Problem

Round 0 now gives the standard profiles the shape and scale of the joined homes' total. The history checker required
the declared energy plus 5%, which no longer holds. It also passed a run of release 0.1.0 in which 290 of 3,000
connected homes got a plan, since all five guarantees held.

## Options

| option | result |
| --- | --- |
| Require only one profile per declared energy | Weaker than before: any scale passes |
| Read the shape from the product | Not independent |
| Recompute each slot from round 0 | Chosen. The joined total is round 0's total minus the profiles, so it also works when joined agents have lost their plans. The tolerance is 1 W plus the shape's resolution |

For participation, inferring "connected" from the history was rejected, because a host answers queries while single
agents are offline. The scenario names its absent agents instead, and the default is none. Only `STANDARD_FAULTS` (the
1% that is never online) and `ISOLATE_JOINING_ROOT` (the isolated host) name any.

A partition that no longer isolated would pass silently, so isolating the root or the leader must now raise the epoch.

## Found on the way

The driver hung while stopping a cluster. The first guess was a slow sweep. A thread dump showed `Process.onExit` polling
the pid of a child that had been killed minutes before, and that a thread of another process had since taken.
`ProcessGroup` now waits only for live children.
