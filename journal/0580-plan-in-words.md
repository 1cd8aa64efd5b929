# E6: the plan in words was wrong

**Found by** a model tester of the pages, in Chromium.

| symptom | cause | fix |
| --- | --- | --- |
| 11 kW for an hour and then 1.65 kW for four read "runs at 3.5 kW" | Slots of one sign were averaged | A period ends where the power changes. One with more than three steps states its range; one line per slot would make a battery's plan unreadable |
| Two of eight equal runs were omitted as "smaller" | Lists were cut at six | A device's list is complete, because the household sets the device by it. The differences are still cut, and refer to the chart |
| A final 36-hour plan showed the next day's unplanned default after midnight | The page read the next date's schedule | `GET days/{date}` has the instruction's own `slots`. After midnight the page shows those setpoints that the schedule also serves |

**Tests.** `HouseholdWordingIT.describesEveryRunAndStepOfADevice` and `adjacentDaysDoNotDescribeEachOthersLoad`.
**Cost:** the day's response has up to 192 more slots; not timed.
