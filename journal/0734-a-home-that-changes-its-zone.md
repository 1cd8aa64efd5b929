# An amendment cannot move a home to another zone (open)

**Found** while fixing A18 (journal 0665). The two feeders are listed as not enforced until the next date.

**No exact fix keeps the home private.** The result has published a feeder's total with the home. An exact total without it differs by that home's plan plus the other homes'
moves. If nobody else has a choice, or in the frozen slots, that is the plan itself; otherwise moves that keep their energy leave its daily energy. Only `min_movers` such homes per pair of zones
could move, as a new kind of batch, and only while they are online.

**Nor does a check that withholds the total.** Let no home have a choice, let T be the new feeder's published total, and x the home's plan. An exact check of a limit L tells whether max(T + x) <= L.
The operator chooses L in each amendment, so 17 of them find that maximum to the watt within 100 kW. If one slot of T is far above the others, that is the home's load in this slot.
A private verdict must therefore be the same for all plans. If it never calls an exceeded limit met, it has to assume the home's power limit, 100 kW by default, and then calls met limits exceeded.
A verdict that is both private and true must therefore be "not checked" at least for every limit within the moved homes' power limits of the total. It could decide the other limits, which was not built:
that serves only feeders with over 100 kW of headroom per moved home, and the search already keeps the limit for the earlier homes.

**Test.** `ChangedGridTest.checksTheLimitsOfTheNodesBetweenWhichAHomeHasMoved`, an expected failure.

**A related lead is no bug.** A removed home that no retained run lists is erased with its grid node, as the retention rules promise. Keeping the node for a later
invitation would break that promise.
