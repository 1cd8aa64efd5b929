# 0013: Approve by price first and by the exact peak later

**Problem.** The gains were fitted without faults. With absent members and cohorts, 40,000 generated homes needed 13.4
iterations to a 1% gap on average, and `mixed` as many.

**Decision.** From 36 cohorts, the first iterations use a schedule of gains that was fitted under faults. On other workload
seeds, generated homes need 7.5 iterations and `mixed` 8.6 (24 runs each).
