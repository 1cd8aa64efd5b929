# 3181: An update after an unseen move escaped the budget

**Found** by a model reviewer, from reading `Member.findPreviousWatts`.

**Cause.** An update's step started at the counted plan if a seen total had it, and otherwise at the standard profile. Since [2900](2900-updates-overlap-the-search.md), an update can follow moves that no total has.
Such a step was tested as a join, which is independent of an alternation. With k = 3, a home that had used its two sets could change between the same two plans again.

**Fix.** The step then starts at the latest seen plan, as that of a move does.

**Test.** `NoveltyTest.aMoveBeforeAnUpdateDoesNotChangeItsBudget`. No seed has shown it. The fix changes no message.
