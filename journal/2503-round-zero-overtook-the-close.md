# 2503: Round 0 overtook the close of the previous date (K44)

A model reviewer noted it ([1460](1460-review-of-the-redesigns-tests.md), row 50). Hosts that learn the previous date's last round after round 0 then update by their change of the night. The operator knows that sum, so it hides nobody.

**Cause.** A host fetched that result before its reply only if its run list already had the run as closed. Round 0 itself ends an open amendment, and its poll can overtake the list.

**Fix.** The host also fetches it if a run of the previous date is listed as open. That costs one query per host and attempt at round 0 while such a run is open. A host whose query fails still replies, and updates later.

**Test.** `AdjacentDatesTest.hostsKnowThePreviousResultAtRoundZero` withholds the close from all run lists, and failed before.
