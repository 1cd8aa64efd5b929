# 2820: After a charger was removed, an arrival got no energy

- **Found by** a model tester, as a regression of 44bf4e90.
- **Showed as** 0 of 20 kWh on each of 4 nights, once `ocpp.json` was removed with the car plugged in.
- **Cause:** the device's progress remembered that a charger had seen the car, and only a departure cleared that.
- **Fix:** the flag is gone. Each event stores whether the host drove a charger then. That also covers a car that was plugged in during the upgrade.
- **Test:** `DevicesTest.aNewDepartureOnTheSecondNight...`, with a removed and an added charger. **Cost:** one field per event.
