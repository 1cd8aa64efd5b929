# 0591: An amendment amid revisions counted no waiting plan (A20)

**Found by** a model tester of histories.

**How it showed.** At 30-60 revisions per second, the amendment ended without a batch and reported a 520 kW cap as met for a real 649 kW.

**Cause.** A revision between the plan of a batch and its release fails the attempt. Before an amendment's first round, the root repeated the attempt without
the backoff, and so spent all five at once.

**Fix.** The root holds roll calls during the backoff, which also refresh the offers. It keeps trying for half of the window, since only the first round may raise the cost.

**Test.** `RevisedShiftTest.anAmendmentThatStartsAmidRevisionsCountsTheWaitingPlans` fails at 25b67d8. In the script, none of the 150 waiting homes is left out.
The 150 that revise during the amendment stay estimates.

**Cost.** If every attempt fails, the first move comes after half of the window.
