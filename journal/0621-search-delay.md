# A13: a rising forecast was left out

**Found by** a model tester of histories. 540 of 600 homes revised upward in the first 50 s, and the published peak was 594 kW for a real 729 kW.

**Cause.** No round may raise the cost, and the reserve kept room for only 5% of the saving. A second revision of a waiting home also counted as no arrival.

| option | verdict |
| --- | --- |
| A larger reserve | Another guess |
| Search, but commit nothing while plans arrive | Built. It counted all homes, but took 450-540 iterations for 117, and one run of 600 homes ended at a gap of 4.9%. A lost root loses the whole search, and faults that wait for the nth round never fired |
| Always start after a third of the window | The same as a later `start_at`, which the operator can set |
| **Delay the first move while plans arrive** | Chosen. The search then runs as before, on the latest plans |

`SearchDelay` ends after 3 s without an arrival, once a stream has ended, and at half of the window at the latest. If over a tenth of the homes have revised, it
lasts through the first third, since forecasts come in bursts. The 3 s are needed because a small run converges before a stream shows.

Simulated, with nine homes in ten adding 250 W evenly through the first 100 s of 300. No home stays an estimate.

| homes, seeds | gap | gap if the same plans precede the start | first round within 1% |
| --- | --- | --- | --- |
| 600, 6 | 0.73-1.18% | 0.96-1.71% | 107-108 s, in three seeds |
| 3,000, 3 | 0.32-0.44% | 0.34-0.38% | 105-106 s |
| 40,000, 1 | 0.04% | not run | 106 s |

So 600 homes miss 1% in half of the seeds, as they do without revisions. The script holds on real processes.

**Cost.** Without late plans, 3,000 homes reach 1% after 3.9 s, of which 3 s are the delay. Simulated field runs of 3,000 generated homes, seeds 9501-9516;
the later commit has the other fixes of the search too:

| commit | within 1% | gap: median; worst | time to 1%: median; worst | mean polls: median |
| --- | --- | --- | --- | --- |
| 25b67d8 | 14 | 0.75%; 1.25% | 32 s; 73 s (12 scored) | 167 |
| d268e10 | 15 | 0.47%; 1.35% | 42 s; 74 s (13 scored) | 150 |

If the ledger fails during the delay and stays down, homes follow their default plans, where they would have had about 95% of the saving.

**Left.** A rise that begins after the search has committed needs an amendment, and so does one above the default plans' cost. While no round may
raise the cost, any time of the first commit has that limit.

**Test.** `RisingForecastTest`.
