# 2982: Round 0 of 1,000,000 homes came 32 s after the start

**Found** in the leader's timeline of a run under the standard faults (ef238223).

**Symptom.** A dry run of 9 s began 1 s before the start. Round 0 then took three attempts of 7-9 s, omitted 61 homes, and needed an update of 4 s for them.

**Causes.** The first dry run had no estimate of its duration. And an overdue round 0 awaited a home for only 2 s. Of 10,000 delayed homes, about 100 are also delayed at the repeated poll,
so each attempt omitted a few dozen: too few for an update of their own, and therefore a reason to repeat.

**Fix.** `StartPolicy` expects an iteration to take 8 us per home. The first dry run needs that much time, and round 0 waits at least that long, because a repetition would cost as much.
The third dry run is expected to take as long as the second, not half: at 200,000 homes it had ended 2.9 s after the start.

**Not built.** Leaving out one more cohort, so that a few omitted homes get an update. It would cost 4 s instead of 7, but the longer wait omits nobody.

**Test.** `StartPolicyTest`.

**Gain.** Round 0 took one attempt in both runs of e5172ad0, and was committed about 14 s (cold) and 12 s (warm) after the start, against 17 s and 32 s. The machines and seeds differ.
A run that opens 10 s before its start now has no dry run, so its round 0 includes the key agreements.
