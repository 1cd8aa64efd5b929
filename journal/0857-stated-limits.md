# Where the documents promise less than the five guarantees (W1-W31)

A model tester listed 31 such passages in the documents of 25b67d8. This is how each is settled. "Limit" means that the passage stays, because
it follows from a stated assumption.

| rows | passage | outcome |
| --- | --- | --- |
| W3, W13, W25, W31 | Contradictions between the manual and the OpenAPI files | Corrected |
| W11 | `--fresh` changes elapsed slots | Fixed (journal 0731). That a requested amendment may cost more for new plans is a limit: guarantee 2 needs it |
| W23 | Few runs have a bound | A bug, C13 |
| W24 | Failing simulator seeds | Bugs, C8 and T2 |
| W7, W8, W9, W18 | Late or revising homes stay estimates, or get no selection | Below `min_movers` homes, counting them would break guarantee 5, and above the committed cost guarantee 3. Each other cause is a bug: A3, A13, C6, C7. The README states the limit |
| W16, W17 | Latecomers, step matching, and sums that differ by one home | Bugs, D4, D10 and D11 |
| W21, W22 | Gaps above 1%, and missed feasible limits | Bugs, C10 and T1. Nodes below 1,000 homes are unchecked for guarantee 5 |
| W20 | The cutoff needs a quorum | Limit of any replicated log. That a crashed replica waits for a dead one is a bug, A12 |
| W1, W2, W5 | Loss of a majority of the disks, of a host's plans, or of all that follows a backup | Limits: no copy is left. Guarantee 5 forbids a copy of the plans |
| W4 | Retention | Limit, now in the README. It is also what erases a removed home |
| W6 | A home that never joined is counted at a standard profile | Limit: it has declared no plan. One that has, with `--fallback`, is counted at that |
| W12 | The day's peak can rise under limits, weights or a lookahead | Guarantee 3 concerns the run's cost, which then is not the day's peak |
| W14 | A replica without a quorum serves final runs by id | A final run never changes, so the rounds are its latest. Queries by date get 503 |
| W10, W15, W19, W26, W27 | Lying homes, collusion, stand-ins, stolen keys | Outside the threat model, which the README states |
| W28 | The broker's subscribers, and recipes without certificate verification | Limits: the broker is the home's own, and the recipes use 127.0.0.1 |
| W29 | Traffic passes through the operator's gateways; power loss is simulated only | Limits: homes behind NAT cannot accept connections |
| W30 | Native Windows | Limit of a platform that is not supported |

Each bug is either fixed or in the README's known issues.
