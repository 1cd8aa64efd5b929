# 0705: A new load in a final night (rest of B5)

**Found.** A model tester of the core. The revision got 200, and the load was on neither day.

**Cause.** Only a move was refused. The alignment overwrote anything else.

**Fix.** A load that neither day's instruction has is refused. A rise of all slots alike is a forecast. A model tester then found that a later run of the
same device hid the load, and that a revision until midnight could take a load out of the night. The first is refused too. Refusing the second was undone,
because it also refused a longer evening run of any device that runs again at night; its test is expected to fail.
The first version also broke rolling horizons. They may now complete a run that the instruction's end has cut off, and differ after the next noon.

**Cost.** Without setpoints, a colder night's heating above the median power is refused like a load. Such a plan can end at midnight instead.

**Test.** `RevisedPlansTest.aNewLoadInAFinalNightIsRefused`, and three tests of a final night in `RevisedSetpointsTest`.
