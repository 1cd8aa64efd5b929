# 3083: Six days of measured cars with rolling amendments

This repeats [2272](2272-a-week-of-measured-cars.md) on real processes, with rolling amendments after the arrivals, at 18:00, 18:42, 19:27 and 20:12. It is one run, stopped for lack of time after six of seven days, so the cars' energies were not checked.

| Day | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| The instructions' peak, kW | 446 | 445 | 437 | 474 | 459 | 432 |
| Worst slot against the cap, kW | -3 | -13 | -1 | -14 | -13 | +4 |
| Worst transformer against its limit, kW | +10 | -6 | +2 | +3 | +10 | +5 |

Five caps held, against three of seven without amendments, and the peak did not drift. The excess of day 6 and those of the transformers were not traced. Each amendment left 4 to 14 homes waiting, and none followed the arrivals after 20:12.
