# 0262: Persistent cover for late joins

**Problem.** A year of sums explained 57% of the latecomers' profiles on `measured`. Independent cover of 770 changes averages
down to two changes in 365 days.

| option | R² on `measured` in a numpy model, 0.81 before | verdict |
| --- | --- | --- |
| The joiner adds a blinding vector that a later sum removes | | The root adds both sums, and rounds must be exact. Not built |
| Hide who joins | | The ledger must know who is at a standard profile. Not built |
| Eight times the independent cover | 0.44 | Too weak |
| Persistent, nearly price-neutral changes: 32; 128 per joiner | 0.30; 0.15 | Needs four times as many homes |
| **Persistent changes at any price: 32; 64** | 0.15; 0.085 | Chosen. Each raises the peak about as much as a home at its default plan |

The poll names each joiner by a long-term pseudonym. Each home decides by its own secret whether it covers that pseudonym, and
in which direction it moves. The mean of that cover cannot be told from the joiner's profile. A home whose plans arrive during the
poll waits for the next sum, since the days without cover would give it away. The measurement estimates the cover as further unknowns.

| workload, homes, seed | latecomers | homes per joiner; limit | R² without; with | time to 1% without; with |
| --- | --- | --- | --- | --- |
| measured, 40,000, 2 | 47 | 56; 2.5% | 0.57 (0173); 0.20 | -; 16 s |
| mixed, 5,000, 301 | 13 | 56; 2.5% | 0.48; 0.16 | 23; 23 s |
| mixed, 5,000, 302 | 3 | 56; 2.5% | 0.63; 0.06 | 42; 43 s |
| measured, 5,000, 301 | 3,187 | 56; 2.5% | 0.41; 0.41 | 14; 15 s |
| measured, 5,000, 302 | 3 | 56; 2.5% | 0.91; 0.64 | 28; 23 s |
| mixed, 5,000, 304 | 196 | **112; 5%** | 0.60; 0.14 | 26; 30 s |
| mixed, 5,000, 309 | 173 | 112; 5% | 0.21; 0.18 | 24; 34 s |
| flexible, 5,000, 306 | 9 | 112; 5% | 0.41; -0.04 | 0; 0 s |
| inflexible, 5,000, 312 | 53 | 112; 5% | 0.36; 0.06 | 72; 71 s |
| measured, 5,000, 304 | 196 | 112; 5% | 0.74; 0.44 | 23; 24 s |
| measured (workload 91), 40,000, 2 | 2,061 | 112; 5% | -; 0.24 | -; 4.6 s |

Wrong guess: that 56 homes would do. Slow and inflexible homes give nothing in time.

**Still missed.** The cover must grow with the joiners of a sum, and the search must undo it, so it is limited to 5% of the homes.
Sums with many joiners get too little. Revisions and amendments get none.
