# A19: one short plan kept every home out

**Found by** model testers of privacy and of results. After a restore, 0 of 150 homes joined if one had 24-hour plans among 36-hour ones. A late group of 100
that lost that home was never opened, and 30 punctual long plans in one zone stayed at their standard profiles.

**Causes.** `BatchRule` filled the omitted set one trait at a time. Filling the energy took 31 long plans, too few to hide their lookahead. And a run includes
the lookahead if any zone can hide it, so the long plans of other zones fitted into no batch.

**Fix.** The rule fills both traits at once, tries each way for the omitted set to be valid, and takes the largest batch. In a zone where too few default plans
change the lookahead, those homes join round 0 with their delivery day alone. Their anchor has the plan set's digest with the last bit flipped, so the rest is an
ordinary offset. They are exact on the day, and reported as estimates. The decision counts offers, since a long plan may just repeat its morning.

| option for the zones | verdict |
| --- | --- |
| Include the lookahead only if every zone can hide it | One small zone would take the night from all others |
| Store a horizon per zone | Changes the run's format and every reader of a selection |
| **An anchor of the delivery day** | Chosen |

**Left.** A later batch with fewer than `min_movers` long plans still omits them.

**Tests.** `BatchRuleTest` compares the rule with an exhaustive search on 1,500 tables; `GridRunTest`. The three scripts held, once each.
**Cost:** round 0 is polled once more if the zones are not known from the warm-up; not timed.
