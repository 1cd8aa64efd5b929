# 0925: A forecast that both days changed was counted twice

**Found.** A model tester of the clients. Tomorrow's plans and then today's revision had 4 kW of new solar power, and the instruction had 8 kW.

**Cause.** The carry-over added every change of the power.

**Fix.** `RepeatedForecast` omits what the plans already have, in each interval in which they are nearer to the new forecast than to the old.

**Not chosen.** Carrying only named loads would drop a forecast that is sent for today alone, and unnamed loads.

**Not fixed.** An equal rise of the imported power can be one forecast or two loads. It is added, since that loses no load.

**Test.** `CarriedChangesTest.aForecastThatBothDaysChangeIsCountedOnce`; `aHeatingForecastThatBothDaysChangeIsCountedOnce` is expected to fail.
