# 2167: False statements on both pages

**Found by** a model tester. The node table showed the static limit beside an excess of another. A discarded run claimed to replace limits and polled a list that does not exist. "Limits met" omitted homes that had revised since. Two cards kept their offset for another date, and one gave a wrong reason for an unreadable node. The household's page said "Runs yesterday", and misdescribed the fallback plan and the burden.

**Cause.** Each text was written for the first case of its kind.

**Fix.** The table shows the limit of the worst slot, and wraps long names. The others follow the run's state and counts.

**Test.** `PageTextIT` covers five of them. The offsets, the wrapping and the two reworded sentences have no test.
