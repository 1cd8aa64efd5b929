# 0965: A return in the last millisecond (C15), and a morning that is paid twice (C5)

Nothing was built for either. Both keep their expected failures.

## C15

The final entry is fixed at some time before the cutoff. A home that returns before the close, and whose first message arrives after that time, gives the ledger the same messages as one that stays away.
So both runs have the same proof, or no run with an absent home has one. In both, the run lists the home as `offline`, and a proof is stated only for connected homes.

| option | why not |
| --- | --- |
| No proof while a joined home is absent | With 2% offline, no run would have one |
| The same, only for a silent agent on an open connection | A dead connection stays open for minutes, so nearly the same |
| Poll for a while after the close | It would pass the test, whose links are fast, and leave the race for slower ones. It also voids true proofs for homes that return too late to move |

## C5

Take a short plan that moves a load from the evening to the morning, in a run whose base repeats that morning in the lookahead.

- If the repeated morning follows the move, the total changes exactly as for a long plan that really runs the load on both mornings. No cost that is a function of the total can accept the first move and refuse the second.
  In the test the cost rises from 30 to 40 per unit, and an amendment may not be worse than its base.
- If it does not follow, a limit in the lookahead sees a load that no home has and none can move. That gave the false proof of 0764.

So no fix exists with one total per round. One needs a second sum, of the repeated mornings, in the replies, the tokens' checksums and the stored rounds, and a rule that keeps it from isolating a few long plans.
Such a run says `stalled`, and moves no short plan to a higher price (0597).
