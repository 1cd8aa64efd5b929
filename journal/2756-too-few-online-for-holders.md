# 2756: Twelve homes of 40,000 often find no holders

**Found** by a model developer in the output of the case for X2, which checks only for crashes. With 12 of 40,000 homes online and a cutoff of 60 s, the run counted none of them: in 5 of 5 runs on 4468a5a0, and in 1 of 2 on 84def96d. One run with 120 s counted all.

**Wrong guess:** a regression of the deposits or the gate. The earlier commit shows it too.

**Cause,** from the debug log and by reading. Every update releases no cohort, without a step of the holders. [2324](2324-holders-in-an-offline-roster.md) widens a cohort's candidates to at most 6,144, of which 1.8 are online on average, and it needs three. The sole cohort of a zone is not drawn again.

**Fixed** in [3054](3054-holders-among-all-online-homes.md). **Not attempted.** Drawing again at the widest layout should help, but lets the coordinator choose among draws, and each costs the leader 1.6 s with 2,041 zones. A test needs a simulated roster of about 30,000 hosts.
