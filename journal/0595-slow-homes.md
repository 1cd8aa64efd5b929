# 0595: The search stopped without its slow homes (C3)

**Found by** a model tester of results.

**How it showed.** With 24 of 600 homes 3 s slow, 6 of 14 runs ended `optimal` at a gap of 12-48%. At 6 s, an easy limit was missed after 50 of 300 s.

**Cause.** A whole refinement took less time than one slow answer. Its estimated bound took those homes as fixed, and the reason was chosen before the awaited iteration.

**Fix.** `optimal` needs a bound that every connected home has answered, and is checked when it is reported. If the awaited iteration reveals a gap above 1.2%, or a limit is
missed without a proof, a search that has lacked replies is resumed once with moves that await every home. It stops as soon as it is optimal.

**Options.** Neither was built. Awaiting from the start would let one slow home stall every run. A wait shorter than the delay excludes a slow home, since an awaited move takes no late reply.

**Tests.** `ClaimCoverageTest.aFewSlowHomesWithLargeLoadsReachThePeakOfPromptOnes`, `aLimitThatNeedsTheSlowHomesIsMet` and
`SearchLoopTest.aResultIsNotOptimalWhileAConnectedHomeIsSilent` fail at 25b67d8.

**Cost.** Measured before the early stop was added. Three simulated seeds ended at gaps of at most 0.10% after 101-104 s, and met the limit at 6 s after 219 s. The first six real runs of the script
all reached the control's peak: four in 20-23 s, and two in 256 s. The script as a whole then exceeded its 1,200 s.
