# 1129: The open bugs of night loads

## No fix exists

In the first two, executions A and B send the same requests to the same state, so they get the same answer. Each B is a passing test.

| expected failure | A | B |
| --- | --- | --- |
| `aHeatingForecastThatBothDaysChangeIsCountedOnce` | Both days report one rise of 800 W: the instruction needs 800 W | Each day adds its own load of 800 W, and the guide promises both: 1,600 W (`equalLoadsThatEachDayAddsAreBothCounted`) |
| `aStepOfTheHeatingForecastInAFinalNightIsNoNewLoad` | 2 kW of heating from midnight to 06:00 is a valid forecast: 200 | A car charges at 2 kW in those hours, and would run on neither day: 400 (`aSlowChargeWithoutSetpointsCannotEnterAFinalNight`) |

`aLostRunAndAReplacedDiskChangeNoElapsedSlot` is the case of [0905](0905-uncounted-changes-and-lost-disks.md): the old copy and the ledger are the same with and without the uncounted revision.

`aChargeThatStartsInTheCurrentStepKeepsItsEnergy` sends a charge from 16:30 to 17:30 at 16:48. The device was off from 16:30 to 16:45, and that slot's energy is gone or must come from somewhere:

| answer | breaks |
| --- | --- |
| Refuse | EMHASS starts every result with its current step, so no result could start a device after a step's first slot. 25b67d8 accepts it ([0923](0923-current-step.md)) |
| Show the slot as charged | Elapsed slots keep their values, and the car still lacks the energy |
| Charge longer or at a higher power | The instruction is always one of the home's plans. The host knows neither the departure time nor the charger's limit |

## Attempts that failed

| expected failure | what was built | result |
| --- | --- | --- |
| `aChargeThatMovesOntoACandidatesOwnAgreesWithItsSetpoint` | The carried power is omitted wherever a candidate runs the device itself | The test passes, but the colliding candidate has 11.2 kWh against 15.2 kWh. A search would prefer the plan that loses a charge |
| `anAmendmentDoesNotRepeatAChargeThatTheNextDayHasMoved` | Today's night is fixed once the next day has removed a load from it | The test passes, but members still offer the evening candidate. The round counts 4 kW that the instruction lacks, and in `anAmendmentDoesNotSubtractACancelledChargeAgain` the selected charge never runs |
| `aShorterRevisionRemovesTheNightLoadOfABackup` | The check for omitted loads takes the plain energy tolerance instead of five times it | The 1 kWh load of that seed is still missed, and a valid revision with a short peak is refused |

The first two need a way to withdraw single candidates from a version without breaking the digest by which a lost disk is restored. The third needs setpoints in the ledger's backup. Neither was built.

## Random histories

`HomeScheduleTest` passed 809 of 810 histories with the seeds 20000-20149 and 21000-21119, and `NightRevisionsTest` all 270.
The one failure, which did not repeat, saw a run come into force between two reads. The test's ledger clock truncated the time and its offset separately, so it could be 1 ms before a cutoff that the test had set to the current time. It now truncates their sum.
