# 0711: A shorter revision without setpoints (rest of B7)

**Not fixed.** Today's only plan has 4 kW at 02:00, tomorrow's plans include it, and a revision until midnight has 4 kW at 18:00. One home has moved its car.
Another heats at night, and has added a sauna. Their requests are equal, and the right answers differ.

| option (none was built) | verdict |
| --- | --- |
| Remove the night's power above the median, or above the plan's own morning | Erases heating and weekday mornings from tomorrow's plans after an ordinary revision until midnight |
| Remove it only if the day gains the same energy | Passes the test, fails with any new forecast, and is one more guess |
| Refuse such a revision | Breaks clients of 25b67d8 that plan 36 hours ahead and revise until midnight |

Keeping tomorrow's plans as the home sent them loses no load. A `P_deferrable*` series, a revision of equal length or new plans for tomorrow each settle it.

**Test.** `RevisedPlansTest.aShorterRevisionWithoutSetpointsRemovesTheNightCharge` is expected to fail.
