# 2328: A faulty holder's empty pad (K50)

A sweep of random seeds found it (journal 2143). An emptied pad looked like no pad, so the coordinator passed on a pool that could not be unmasked.
A holder now also says whether it has a pad. If the two disagree, it is named as faulty and its cohort's masks are not used. Test: `LostPadTest`.
