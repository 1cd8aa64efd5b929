# Four open bugs in a home's setpoints

**Found by** a model tester of the host's fixes. Entries 0700-0703 have the later fixes. Each had an `@ExpectedToFail` test in `RevisedSetpointsTest`, which fails at its last assertion without the annotation.

## A home with solar power runs a load twice or never

**How it shows.** Solar power covers a load at 10:00. At 13:00, a revision moves the load to 19:00 and gets status 200, so the device is on at both times. The reverse move erases the load.

**Cause.** `MovedEnergy.computeChangeWatts` clamps both plans at 0 W, so it ignores a load while the home exports.

**Test.** `aRevisionDoesNotRepeatALoadThatSolarPowerCovered` covers the first direction.

## A moved or cancelled night load keeps its setpoint

**How it shows.** A load runs at 02:00 of the next day, which is final. That day's revision cancels or moves the load and also changes the base load; 50 W suffices for an 800 W load. The device stays on at 02:00. A move that overlaps the old time also keeps the old setpoints.

**Cause.** In `Setpoints.addDeferrableLoads`, `isCancelled` requires the power to fall by the load, within 5%, in every slot. `isMoved` requires another run of the device, and power below the load in every slot.

**Test.** `aNightChargeThatIsCancelledWithANewForecastIsOff` covers the cancellation.

## A rolling plan's series is indexed from midnight

**How it shows.** A 24-hour plan from 14:00 has `charger_amps` 16 at 20:00, and no earlier plan has that series. The schedule has 16 at 06:00 and 0 at 20:00.

**Cause.** `Setpoints.fillPayload` pads a new series only if its name starts with `P_`. `parsePayload` still reads it from midnight, because it has a day's slot count.

**Test.** `aRollingSeriesAppliesOnlyInTheSubmittedSlots` accepts an aligned or an omitted series.

## Padding takes a payload past its limit

**How it shows.** At 23:00, 256 plans for the last hour with 400 `P_` series each (2.4 MB in all) exhaust a 64 MB heap, and the host exits.

**Cause.** `Setpoints.fillPayload` pads each series from 4 to 96 values after the check of the 12 KiB limit.

**Test.** `theStoredPayloadOfALatePlanHasABoundedSize` applies the limit to one stored payload, which grows from 7,091 to 80,691 bytes. A refusal would also pass.
