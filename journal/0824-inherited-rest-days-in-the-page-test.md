# T3: the rare failure of `HouseholdPageIT`

**Found by** the upgrade check of journal 0421: a home kept its plan under new prices. That entry blamed random rest days, and removed them from the test's amendments.

**Cause.** The guess fits, but the repair did nothing: an amendment that names no `burden_weight` inherits its base's. The home still rested in up to 1 of 70 runs (0.1 times one day in seven).

With the weight raised to 1, 10 of 40 homes kept their default plan in the amendment. With `burden_weight` 0 in the amendment, none did, in each of four clusters.

**Fix.** The test's amendments send `burden_weight` 0. No assertion changed.

**Seen on the way.** In further amendments that alternated between the same two price curves, 16 to 25 of the 40 homes did not reach the free hours. That was not traced;
it resembles the guard against returning to an earlier result.
