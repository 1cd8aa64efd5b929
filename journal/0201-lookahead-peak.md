# The peak of a day and its lookahead

The plain peak over 144 slots leaves the day alone whenever the lookahead is higher, which the Swiss homes' night heating makes common.

| option | verdict |
| --- | --- |
| Plain peak | Measured below: day 4 ends at 120.7 MW where 107.6 is possible |
| Lexicographic, with a second search under a limit | Not built: that limit is barely feasible, and no round could commit unless it met the best lookahead peak to the watt |
| Day's peak + horizon's peak | Not built: it trades a higher horizon peak for a lower day one for one |
| 7/8 of the horizon's peak + 1/8 of the day's | Chosen. Equals the plain peak when the day is higher. No other weight was tried |

Its dual is a softmax in which the day has at least 1/8, so the certificate holds unchanged. The price estimator needs only one offset for the lookahead's level.

## Seven days at 40,000 homes

`SearchModel`, not a cluster; one seed per day. The 537 Swiss households' consecutive days, a Trondheim session in 40% of homes per day (unwrapped past midnight,
window cut at noon), an appliance in 70%, 8-16 plans. Each day includes the load that the previous selection carried over. Peaks that homes really produce, in MW:

| day | defaults | cropped at midnight | plain peak | chosen | its horizon gap to `PeakBound` | iterations, plain / chosen |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 115.5 | 97.7 | 101.4 | 98.6 | 0.007% | 65 / 109 |
| 2 | 111.5 | **114.7** | 102.3 | 101.5 | 0.001% | 70 / 200 |
| 3 | 114.1 | 112.3 | 106.6 | 106.6 | 0.000% | 200 / 200 |
| 4 | 124.4 | 106.0 | 120.7 | 107.6 | 0.064% | 69 / 200 |
| 5 | 122.8 | **124.7** | 121.0 | 121.0 | 0.000% | 69 / 68 |
| 6 | 121.3 | 120.0 | 120.0 | 120.0 | 0.000% | 69 / 69 |
| 7 | 113.3 | 112.0 | 112.0 | 112.0 | below 0.3%, see below | 57 / 57 |

On day 7 `PeakBound` stalled at 106.0 MW. The sum of each home's minimum in one slot gives 111.970 MW (with the defaults' carried load), and the result and its certificate are 111.972 MW.

With 2 kW more per home from 01:00 to 03:00 of day 1's lookahead, the day ends at 115.5 MW (plain) or 99.3 MW (chosen), and the lookahead at 173.047 or 173.052 MW.
The cost is iterations: the search often runs to its limit when the lookahead is higher.
