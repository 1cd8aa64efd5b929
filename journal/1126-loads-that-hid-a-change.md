# 1126: Three revisions escaped the checks of fixed slots

**Found.** A model tester of the clients. All three got 200, in 25b67d8 too.

| how it showed | cause | fix |
| --- | --- | --- |
| A charge that left a final night ran twice if the car also charges the next evening | That run, past the revision's end, counted as removed from today, and offset the new one | Only the revision's slots are compared. Named loads are also compared until noon alone, in case the revision predicts that run |
| A new load in a final night ran on neither day if that day runs the device before noon | The missing run offset the new one | The next day's loads that neither the revision nor today's instruction has are left out. An unnamed one needs 1.3 kW |
| At 00:03, a 36-hour revision of the ended day repeated an elapsed charge at 02:00 | An instruction that had ended restricted nothing | It applies until the revision's own end |

**Not chosen.** Ignoring every decrease against the next day would refuse more new forecasts without setpoints.

**Cost.** A revision that puts one of the next day's own runs at another time before noon is refused. It used to be ignored.

**Test.** The last three tests of `RollingPlansTest`.
