# 1700: The demo writes no plan files

**Problem.** `demo` took 24 s against a target of 10. Its timestamps at 5a654a34, on 32 quiet cores: 2.2 s to write 40,000 files, 0.5 s to validate them,
5 s to start the processes, 4.5 s to round 0, 9 s of search, and 1.7 s between the last line and the exit, mostly to delete the files.

| option | result |
| --- | --- |
| Delete the files in the background | Not built: it saves only the exit |
| **Each host generates its own homes; the launcher generates them once more, for their declared energy** | Below. The test fleet needs the same, so both use `PlanOrigin` |

Alternating runs of `./treeplan demo` on 32 quiet cores:

| | wall, s | CPU, s | until the processes start, s |
| --- | --- | --- | --- |
| b1aee037 | 25.0, 24.0, 23.7 | 241, 234, 219 | 3.1, 2.5, 2.7 |
| 69d70758 | 19.9, 20.9, 20.9 | 185, 193, 199 | 0.7, 0.7, 0.6 |

`solve` still reads its files twice, once to validate them before any process starts.

Earlier, in the same way: 61810fa6 took 27.7, 25.4 and 24.3 s with 253, 229 and 219 s of CPU; 5a654a34 took 23.8, 24.1 and 25.8 s with 208, 207 and 227 s.
