# 0340: One schedule from submissions and rounds

**Problem.** A week of use gave exact totals and wrong instructions. Four classes each derived a part of "what does the home do now", and
one of them stored its result in place of the submission. Twelve enrolled homes on real processes, with one car each:

| step | 0a661ae | now |
| --- | --- | --- |
| Slot length of a 36-hour plan before any result | 600 s | 900 s |
| Candidates after an opt-out and its undo, with the next day final | 3 of 6 | 6, and the committed plan |
| Tomorrow's published and real peak, after an amendment moved charging past midnight | 10.9 and 21.7 kW | 21.7 and 21.7 kW |
| Homes whose payload for tomorrow has the night's charge | 0 of 12 | 12 of 12 |
| Instruction of an empty and of an old disk, after an amendment | 404, and outdated plans | The selection |
| Accepted revisions of 24 in one run, and then an opt-out | 15, and 409 | 24, and 200 |

## What is stored

| option | verdict |
| --- | --- |
| A log of all events, replayed on each read | Needs every superseded submission, so storage is unbounded |
| The submission, and the derived plans beside it | An undo must find the digest from before the opt-out, which may have been deleted |
| **The submission, and the few values from which the offered plans follow** | Chosen. An undo keeps those values if one candidate still matches the elapsed slots, so the digest returns |

A version remembers what the home had done when it was stored. Each known round continues the round before it, so a host that learns a
result late does not charge a car twice. This replaced the special case that kept an earlier round's prices for recommendations.

An opt-out after the default plan has become impossible offers two plans: the instruction, and the default as the origin of its shift.
With the instruction alone, a shift of zero would count the home at a default that it cannot follow.

## Across midnight

Tomorrow's plans include today's load after midnight, so a version stores that load and adds the later difference. Carrying only the change
of today's *shift* fails when a revision changes the default plan. Identical plans that arrive again cannot include a newer instruction, so they keep the old one.

## Wrong guesses

- That only power needs fixed slots. In the first 40 random histories, an opt-out kept the committed power after midnight and took the default
  plan's setpoints, so the car would have charged in another hour. A version now keeps the payload too. 200 histories then passed.
- That elapsed slots should always outrank a committed token. An old disk also looks like a home that missed a round. A token that changed in a run
  of which the disk knows nothing now wins.

## The limit on versions

A version that a reply has named may be in any committed round, and those stay readable for 7 days.

| option | verdict |
| --- | --- |
| Keep the newest 16 and those of the latest tokens | Earlier rounds become unresolved, and a deferred round may still name an evicted version |
| Ask the ledger for every round after the close | Exact, but revisions that keep arriving are committed about as often as they are offered. Not built |
| **Never refuse; stop offering beyond 16 MiB** | Chosen. Six plans with setpoints take about 6 kB (calculated), so that is over 2,000 offered revisions. Opt-outs have their own budget |
