# 0003: Relays, seeded teams and one-byte tokens

**Problem.** The starting design had a collector talk to its 512 members directly, a standby per role, and tokens that
travel down the whole tree in every iteration. Arithmetic on paper showed that each breaks a target before any code ran:
a role may send 64 KB per iteration, and a message costs a one-core machine about 160 us.

| choice | option | cost at 40,000 agents (computed) |
| --- | --- | --- |
| collection | direct | 512 polls of 0.5-0.9 KB: 250-450 KB and 160 ms of socket work per collector |
| | **23 relays of 22 members** | about 20 KB and 7 ms per role, two more hops |
| token | AES block | 640 KB per round |
| | pad over index and check byte | 80 KB; a wrong plan set passes once in 256 |
| | **one padded byte, and a 64-bit digest fixed at the join** | 40 KB plus bitmaps |
| tokens downward | from the root in every iteration | 680 KB from one home |
| | **a version per cohort, tokens cached at the collector** | under 1 KB; 680 KB once per root |

Direct collection is still there (`relays: false`): it is the same code with one group whose relay is the collector.
0008 has the measurements.

**Teams.** A standby per role would need the root to name three agents per cohort, and members would have to trust it not
to name two holders on one host. Instead everyone derives 64 (collector, holder, holder) teams per cohort from the seed,
and the root sends one index. The price is that one failed role replaces three, so the standby team's keys are agreed in
advance too, which doubles the X25519 work of joining.

**Sides.** "Three different hosts" is not enough once masks are pooled: a host could be holder B of a child, holder A of
its parent and collector of the grandparent, and open the child's sub-threshold sum. Splitting the hosts into two sides,
one per mask, rules that out for every pooling pattern. The price: a run stalls while one whole side is down, which
takes two hosts out of four or five.

**The digest travels with the token.** The first idea was that a host reads its digests from the ledger at start-up. That
has a race: an agent joins with plans A, loses its disk before the join is recorded, receives plans B, and then resolves a
token of A against B. With the digest in every poll a member needs no state at all.
