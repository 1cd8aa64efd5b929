# 2264: `charge_now` cancelled the night, or lost the departure (M4, M5)

A model tester sent 2 kWh at 17:45 and lost the night's 20. After another `charge_now`, a new `energy_kwh` lost the stated departure, and the car left with 1.85 of 15 kWh.
The event replaced the session, and whatever it overlapped. It is now a period beside the session (journal 2260). Tests: `EventRulesTest`, `CarHistoryTest`.
