# 0529: Five regressions of the first version

**Found.** A model tester who checked these fixes. A lower heating forecast switched off a night charge. Two kinds of valid revision were refused. An
omitted temperature became 0, and an array of prices was shifted. A filled payload exceeded its limit. At 10,000 agents, the first reads of a day
wrote 12 GB.

**Cause.** Each rule guessed too freely: any deficit of half a load was a cancellation, a short instruction repeated its morning, every series was a
load, and a length alone made a series. All agents shared one file.

**Fix.** A load is cancelled only by a deficit of its own size, or moved if the power cannot contain it. Exported power and a missing morning are no
move. Only deferrable loads default to 0, and only known setpoints are aligned. Elapsed setpoints are not copied into a submission. A file has 32
agents.

**Limit.** Power alone cannot always tell a forecast from a load, so these rules remain estimates.

**Test.** The six tests of `RevisedPlansTest` from `aLowerForecastForTheNextDayKeepsTheNightCharge` on.

**Cost.** One run with 3,000 agents on a busy machine: one read per agent took 2.1 s before midnight, and 3.2 s after it, with 33 MB written
(2,331 MB before the shards). 50 serial revisions took 0.7 s and 1.3 s.
