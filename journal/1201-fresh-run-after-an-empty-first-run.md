# 1201: `--fresh` was refused after a first run that nobody joined (E12)

**Found by** a model tester of the operator's tools. A model reviewer later found that the fix had no journal entry, and no test that opens the fresh run.

**How it showed.** A date's first run ended before any home had plans, and an amendment counted them all. `run --fresh` was then refused for good: "their sum is not stored".

**Cause.** A fresh run of enrolled homes starts from the stored sum of the anchors. Only the joins of round 0 stored that sum, and an amendment only adds to a known one.

**Fix.** If the base counts no plans, its total is the sum of the anchors, and `RunRecord.inheritResult` stores it as such.

**Test.** `EmptyFirstRunTest` opens the fresh run and compares its round 0 with the default plans. Without the fix it fails with the refusal above. **Cost:** none.
