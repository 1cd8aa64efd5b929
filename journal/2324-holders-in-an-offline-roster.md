# 2324: No holders in a roster that is mostly offline (X5)

A model tester connected 100 of 2,000 homes, and most or all stayed at their profiles. A cohort had 24 candidates for its three holders, of which about one was online.

**Fix.** If a cohort has lacked candidates for 8 s while `min_movers` homes could serve, the coordinator draws a layout with twice as many, up to 6,144. The layout's number says how many, so members still check their holders.
Accepting far candidates in every run would have removed that check from rosters of up to 6,144 homes. The 8 s keep a change of gateways or of the leader from causing a draw, which costs every member three key agreements.

**Test.** `OfflineRosterTest`.
