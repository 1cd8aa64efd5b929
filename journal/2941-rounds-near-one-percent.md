# 2941: The round at 1% was just above 1%

**Found** in two cluster runs of 1,000,000 homes. The root published at an estimated gap below 1%, after 78 and 73 s. Both rounds were above 1% of the outside bound, and the next came 40 and 25 s later.
A simulated field run of 40,000 homes showed the same: a round at 1.07%, plus 156 waiting homes, and the next 25 s later.

**Cause.** The estimate takes missing homes to have the regret of the others, keeps its highest bound, and ignores waiting homes. After the first crossing, only the end of a phase or a quarter of the remaining time brought a round.

**Fix.** From 12,000 homes, the root publishes again whenever it has gained 0.3% of the saving, while the last round's estimate plus its possible error exceeds 1%.
That error is the share of slow homes, up to 0.5%, plus the share of waiting homes. `FollowUpRoundTest` shows it.

| option | why not |
| --- | --- |
| A lower threshold for the one round | The error varies from 0 to over 0.3%, and a refinement needs 10 s from 1% to 0.6% |
| The same at any size | Each seen total costs a small roster more of its novel plans |

**Cost.** Up to three more seen totals per approach to 1%, and none without slow or waiting homes. Each voids the replies in flight. The privacy audit's rosters were not enlarged to 12,000 homes for this.
