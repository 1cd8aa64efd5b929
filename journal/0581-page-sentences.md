# E7: further false sentences on the household's page

**Found by** a model tester of the pages, in Chromium.

| symptom | cause | fix |
| --- | --- | --- |
| A second amendment replaced "your plan changed" by "stayed the same" | `previous_values` covers one amendment | `last_change` follows the amendments back to the latest one that changed the plan |
| After an undo, the page credited the cooperative | An amendment that counts an opt-out changes the committed plan too | A return to the default plan is credited to nobody. Looking up whether the amendment counted an opted-out version failed in the browser test: after the undo, the token resolves to a version that takes part |
| After an undo, the page spoke of "your new ones" | `nearest` was taken to mean a revision | The sentence holds for every cause of `nearest` |
| A plan sent after the final entry read "Confirmed" | `final` describes the round, not the plan | Only `source: selection` is confirmed |
| The opt-out deadline was later than the final result | A run that the schedule did not open starts once all homes have plans | `starts_early` in the run's times; the page then names no deadline |
| The next day's default plan read "less than usual" | The instruction has the carry-over, and the submitted default does not | `default_values` has it |

Changing the meaning of `previous_values` would have broken its documented use, so the fields are new.

**Tests.** `HouseholdWordingIT`: `attributesEachChangeToTheCooperativeOrToTheHousehold`, `runThatStartsEarlyHasNoOptOutDeadline` and
`adjacentDaysDoNotDescribeEachOthersLoad`. **Cost:** a day's response derives one instruction per amendment that kept the plan; not timed.
