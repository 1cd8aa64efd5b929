# 0004: Open joins only at the root, and keep a reserve

**Problem.** A join's delta is a home's whole load, and it is the same in every attempt. If a cohort opens a join batch
that is then lost, and the retry differs by one home, the difference is that home's default plan. Each sum has 32
movers, so the threshold does not help.

**Options.**
- Cache an opened batch at its collector and resend it. Fails when the collector crashes, and needs late acceptance,
  which nothing else in the protocol has.
- Let the ledger add the mask sums. Atomic, but the operator would then hold masks.
- **Pool all joins up to the root**, which opens one sum and records it at once. The window for a lost opening shrinks
  from a whole tree pass to one ledger write, and the root knows when it may have happened: the masks timed out, or it is
  not the first root. Only then do homes join at random plans.

One missing mask spoils the single pool, so in a join the holders acknowledge a forwarded mask before the collector
reports it.

**The tail.** If 39,990 homes join together, the last 10 never can. So until the start is near, the root opens a join
only if everyone is in it, or with 64 responsive homes left out as cover for latecomers.

**Wrong guesses.**
- A first join timeout of 500 ms. On 19 cold JVMs sharing a loaded machine it expired, and a fault-free run joined at
  random plans. Joins close as soon as everyone has replied, so long timeouts cost nothing there.
- Reading "cohort 0 failed" as "the opening may have been lost". It also fired when nothing had been requested. The
  root's report now carries the pool exactly when its masks were requested in vain.
- Eight rehearsal iterations before the join, to warm the JIT. They ran without plans and so compiled the wrong
  branches. They now follow the join.
