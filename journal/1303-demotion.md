# Demoting a silent replica

**Problem.** With one of 3 replicas dead, a crash of another stopped the ledger until the dead one returned. Journal 0575 shows that no rule for the restart alone is safe: the restarted disk may be old, and the dead
replica may be the only other holder of a write. So the running replicas must first commit that the dead one no longer counts.

**Rule.** The leader demotes a voter that has been silent for a minute, only from an odd count: 3 to 2, or 5 to 4. A quorum stays 2 or 3. A restart recovers from running voters that intersect every quorum.

## An old disk still loses nothing

Let R restart on an old disk, and let W be the running voters from which it recovers. Each of W has recovered itself, so it has forgotten nothing.

1. **W knows the voters.** Take the configuration C in W's highest log; it must not be in the middle of a change. Leaving C takes a quorum of C, which includes one of W, whose log would then be higher.
   R's own log, which may predate the demotion, is not trusted for this.
2. **W has every committed entry.** Each quorum of C includes one of W. Entries from before C precede C's entry in that log. The demotion itself needed both remaining voters of 3, or three of the remaining 4.
3. **Nothing in flight escapes.** An earlier leader may still count an acknowledgment that R has forgotten. With 2 voters that leader is W, whose report includes unsynced entries. With 4 it may be a third replica, and
   with two old disks in turn a write could be lost. So W first enters a new term, between two appends, and reports its unsynced entries too. No earlier leader completes a quorum after that.

If R's old disk names 3 voters and only the demoted replica D runs, neither rule holds, and R waits for the third. `DemotionTest` has each of these cases.

## What it costs

| case | before | now |
| --- | --- | --- |
| D dead for over a minute, and another crashes and restarts | Down until D returns | Down for the restart |
| A crash within the first minute | Down until D returns | The same |
| Voters S and R. D returns, and R fails before D is promoted | S and D served, if D had only been cut off | Down until R returns |
| A partition moves from D to S at once | R and D served | Down until S is reachable |
| R is lost for good, with its address, while D is demoted | Down: D could not recover without R | Down; needs a restore |

The middle rows are the fence that journal 0575 rejected. It is now rare: a returning D is promoted 1-2 s after its recovery, in the logs of `MembershipIT`.

## The shutdown witness is gone

It let a replica restart after SIGTERM beside a dead one. Its proof assumed fixed voters. A stopping replica now asks for the silent one's demotion at once, which leaves one mechanism. The price is that stopping
3 replicas one by one demotes the first, which rejoins by a warm recovery.

## Measured

`SecondFailureIT` on 4 cores of a machine with a load average of 50-80, from the SIGKILL to the next commit, JVM start included. Each run was final by its cutoff and passed the history checker.

| replicas, dead | each survivor in turn |
| --- | --- |
| 3, 1 | 6.2 s, 6.1 s |
| 5, 2 | 4.4 s, 13.5 s, 11.8 s; in a second run 4.6 s, 7.3 s, 5.1 s |

The logs of the two slow restarts were not kept. In the second run the recovery itself took 0.9-3.6 s.
