# 0524: The carry-over keeps its reference

**Found.** A model tester of the clients, and one of the operator's tools. A revised default plan was not carried over if the later day was submitted
first. Plans from 0a661ae got no carry-over. A day's first plans set the previous day's running charge to 0 W.

**Cause.** The included load was derived again from the current default plan. Format 4 looked like an import. First plans were filled with zeros.

**Fix.** The included load is stored when the previous day first has an instruction. Earlier plans with annotations adopt the current instruction.
First plans are filled from the previous day.

**Test.** `RevisedPlansTest.theCarryOverFollowsARevisedDefaultPlanOfADayThatWasSubmittedLater`, `plansOfAnEarlierReleaseGetTheCarryOver` and
`firstPlansThatStartLaterContinueThePreviousDay`.
