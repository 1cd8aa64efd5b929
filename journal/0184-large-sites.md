# 0184: Large sites and fallback curves

**Problem.** Journal 0100 read a site of 100 households from a sum within 6-19%. Nobody had asked its owner.

| what makes a site too large | verdict |
| --- | --- |
| Its declared energy | Public, so a refusal reveals nothing. But a large battery declares about zero |
| Its connection limit | The default is 100 kW, and most homes will keep it |
| Its size relative to the roster | Would let equally large sites hide each other, but rests on figures that the operator supplies |
| **The RMS power of any plan, above 25 kW** | Chosen. It is decided at the home, and no 17 kW connection can reach it. The operator learns that the site refuses |

25 kW is about 50 households, half of the smallest size that was read. It is derived from journal 0100, not measured again.
Pooling large sites together is not built.

A fallback curve has 24 values, one per local hour, and is declared at enrollment. It is immutable, like the declared
energy: the ledger recomputes a round's profiles from the registry, so a change would alter committed rounds. A curve per
date would need a host command and a copy in each run. Its magnitude is limited to 100 kW, or to the declared daily
energy in one hour, so that a home cannot set the roster's peak by itself.
