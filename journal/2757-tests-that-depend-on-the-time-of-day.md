# 2757: Tests that depended on the time of day, and their review

`HouseholdSetupIT` failed at 21:25 UTC. A car that is described after 21:00 charges at once and past midnight, so tomorrow's list rightly begins with that rest. The test now allows exactly that entry before the one at 18:00.
My first version checked the name and the time separately, which a model reviewer found weaker.

`DashboardFaultsIT` had not failed. It planned 10 January 2027, which was the real date, and I did not want its result to depend on that day's last slots. It now plans the day before, as it would on any later date.

The same reviewer, by reading:

- `RemainingExposureTest` has its 16 seeds and its limit of 4 again, as an expected failure. The passing limit of 10 is weaker than the 8 of 16,000 that it replaces.
- The mock chargers have no foreign profile at stack level 0, which the host no longer clears.
- A lead, not reproduced: a charger that is configured but has never connected makes a second night's `plugged_in` count as a stay, so the car gets too little.
