# 2609: A new departure on the second night repeated a charge (K15)

Found by a model tester's review (journal 2170).

- **Cause:** The first `plugged_in` of a session is an arrival, which restarts its count.
- **Fix:** If a charger has reported the arrival and no departure, the session keeps its count.
- **Test:** `DevicesTest.aNewDepartureOnTheSecondNightIsAnArrivalUnlessAChargerHasSeenTheCarStay`.
- **Not changed:** Without a charger, many households send no `unplugged`, so the car may have been away. A credit would then lose energy, whereas a full car stops.
