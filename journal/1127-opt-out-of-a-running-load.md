# 1127: An opt-out stopped a running load and repeated it

**Found.** A model tester of the clients. A device started at 10:00, and the home opted out at 10:14. The device stopped, and its whole load ran at the default time.

**Cause.** Only slots that had ended were fixed. A revision states the current slot itself, but an opt-out leaves the switch to the host.

**Fix.** The start and the end of an opt-out also fix the current slot if the instruction has a load there that the default plan lacks, or for the end any candidate.
Comparing every candidate for the start too ignored an opt-out beside a third plan's battery, which a model tester found.
An opt-out that keeps the committed plan now has the source `selection`; its new index had made it `nearest`.

**Not chosen.** Always fixing the current slot would ignore an opt-out at 18:01 for a default plan that starts at 18:00.

**Cost.** An opt-out in the first seconds of a moved load no longer cancels it.

**Not fixed.** New plans in the same slot replace that slot, and the opt-out reduces them to their default plan. It was found too late for an attempt.

**Test.** `RunningLoadTest`.
