# 2272: A week of measured cars

200 enrolled homes on four transformers of 130 kW ran for seven days as real processes, with advanced clocks. Each had a car described with 12 kWh from 18:00 to 07:00; two thirds had a boiler, and a quarter a heat pump.
Each day every car reported a random evening session of the Trondheim data, with its energy and departure. There was a daily run at 14:00, an amendment at 16:48, a request for 20 kW from 19:00 to 21:00 at 17:00, and meter readings. No amendment followed the evening's arrivals. This is one run.

| Day | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The daily run's peak, kW | 359 | 353 | 357 | 375 | 358 | 354 | 355 |
| The instructions' peak, kW | 434 | 433 | 445 | 467 | 461 | 405 | 389 |
| Worst slot against the cap, kW | -3 | +17 | +28 | -8 | +22 | +2 | -8 |
| Homes that added load under the cap | 6 | 9 | 5 | 4 | 9 | 6 | 5 |

All seven requests were accepted, and the instructions met each cap at that time. Every home that later added load under a cap had a stay too short to avoid it, and without that added load each cap held. Other homes could have made room, but only an amendment moves them.
Transformers were exceeded on four days, by up to 5 kW. Of 1,400 stays, each had its energy by the departure or a reported shortfall (30).

In a first attempt, a car that arrived after its planned run started at full power. Its first day peaked at 448 kW and exceeded the cap by 14 kW, with other event times, so the two are not a clean comparison.
The largest excesses were in the cap's last slot, which short stays filled first. Such energy is now spread evenly; the week was not repeated with that.
