# 1001: Slow homes were listed as offline

**Found by** a model author's history check of 40,000 homes on real processes: 264 connected homes were `offline` in the final run, two minutes after the last fault. 2,823 homes were slow by 0.5-6 s.

**Cause.** The coordinator counted a member's silence up to the present, but learns of an answer only with its gateway's next reply. During a long iteration, a home that had answered after 5 s passed the limit of 8 s,
and a run that closed then kept that status. The simulator shows this with 36 of 200 homes that are slow by 3-6.5 s.

**Fix.** The recorded status counts the silence up to the gateway's last reply. A lost connection and a silent host are still noticed without one. Roles and claims keep the stricter rule.

**Test.** `SlowHomeStatusTest` failed before. **Cost:** an agent that stops answering on a live host is listed up to one iteration later.
