# 3113: With an offline charger, a second night's arrival got no energy

- **Found by** a model reviewer, as a lead.
- **Showed as** 0 of 22.2 kWh after a `plugged_in` at 23:00 on the second night, with a charger that had never connected, or not since the first night.
- **Cause:** a configured charger was taken as proof that the car had stayed, so the window's elapsed charge counted as delivered.
- **Fix:** only a connected charger that has caught up and detects a car is such proof.
- **Test:** `ChargerFaultsTest.aSecondNightsArrival...`, which failed in both cases.
- **Cost:** during a short outage, the event plans the window's elapsed energy again, as it does without a charger.
