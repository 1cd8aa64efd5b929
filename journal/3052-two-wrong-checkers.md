# 3052: Two seeds failed because a checker was wrong

Both are from [2758](2758-sweep-of-new-seeds.md). Each directed test fails with the old checker.

**"A conditional run prices an update"** (`RANDOM` 8106018). A paused leader resumed after its successor had committed a round, and sent a poll with the amended result's tokens.
`ConditionChecker` followed each plan back to the latest round's, missed it, and so reached the first run's update. It now follows it back to the amended result, which also covers the committed rounds.
Test: `ConditionalRunTest.aLeaderThatResumesAfterTheRoundPricesNoUpdate`.

**"An update that lowers the cost is left out"** (`RANDOM_DATE` 8119012). After an amendment's first round, an update lowered one capped slot by 3.5 kW, and took another 0.8 kW above the cap.
An amendment may worsen no slot of a violated limit, as algorithm.md says; the checker and guarantees.md knew only the worst slot. Both are corrected.
Test: `CappedUpdateTest`.
