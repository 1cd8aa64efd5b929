# When a run's horizon is fixed

Plans were cropped at midnight. With 200 homes that can charge at 18, 20, 22 or 0 h, all took 0 h: 100 kW reported, 700 kW real.
A run must count the next morning, but cost nothing extra if no home has longer plans.

| option | verdict |
| --- | --- |
| Always 144 slots | Not built: every vector grows by half, also for runs that gain nothing |
| The operator decides at opening | Not built: plans arrive later |
| Each poll and task carries its width | Not built: the root, holders and relays would each have to handle a change in mid-epoch |
| The signed grant carries it | Chosen. Members report one bit before round 0; the coordinator commits `SetHorizon` and ends the epoch. A lookahead run pays one election, and others nothing |

The reports can be wrong by the time of the joins, so `JoinGate` counts the joiners themselves and switches in either direction.

Wrong first guesses, all found by reasoning before they ran:

- "One long plan turns it on." All other plans repeat their morning, so the published lookahead minus the morning would be that home's.
  It takes `min_movers`. Single pools can still hold one long mover; docs/privacy.md says so. Requiring 32 per pool would stop a mixed roster from moving.
- "The check at submission is enough." The host does not know then whether the run will include the lookahead. So members also skip
  candidates that move energy past the run's actual horizon.
- "Always extend with the plan's own morning." Under prices, load moved to 02:00 is then paid twice, and loses to an afternoon at 1.5 times the price.
  Price runs extend with the default plan's morning. Variance and target runs still weight a short plan's morning twice.

The 200 homes in `SearchModel`, 24 seeds, optimum 250 kW: 262-325 kW (median 277) at `min_movers` 32, and 250-262 kW at 8.
The same four choices inside one day give 256-298 and 250-262 kW, so most of the excess comes from moving identical homes 32 at a time.

## EMHASS

Its `Optimization` class at 7eadb4a, with cvxpy and highspy, called directly (no web server; `orjson` stood in for `meteorjson`). 92 steps from 14:00, a 12 kWh car, three price lists.

| recipe | result of the JSON parser |
| --- | --- |
| No window | Refused: 12.00 kWh more before the day |
| Window from step 56 to 82 | Accepted; 30.0 kWh in the horizon each, of which 24, 18 and 12 on the day |
| The same with a battery | Refused: 1.97 kWh more before the day |
| The battery unavailable before midnight | Accepted; 30.0, 30.1 and 30.1 kWh |
