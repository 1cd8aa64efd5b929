# 1341: A host converts to plain data once

**Problem.** A host of plan store format 5 stored submissions with adjustments, and derived each instruction from them by rules that are now deleted. Its instructions must stay in force, and
later requests for the same date must follow the new rules.

| option | why not, or result |
| --- | --- |
| Serve old dates with the whole old host | Revisions on the day of the upgrade would take the old rules, and the next date would depend on them |
| Store every round's selection as values | A host does not have all rounds, and three arrays per agent and round are about 46 MB per date at 40,000 stand-ins |
| **Run the old derivation once, and keep only the token reader** | Chosen. The old files are deleted after the conversion |

The conversion imports every old plan set, so the token reader finds each digest in the live store. The instruction becomes the served record, which holds until a request or a round changes it.
Each candidate keeps the power that the old release derived: the followed one's change during the night becomes the carry-over, and any rest becomes part of the submission.

**Check.** The host tests of 61810fa6 saved 680 data directories, each with the instruction that was served from it. The first conversion had these faults:

| cases | fault | fix |
| --- | --- | --- |
| 1 | A night load that the next date had moved ran twice, because the previous date's submission was the later one | The next date's plans count as the later ones |
| 6 | The served record was not recognized, so a setpoint changed | The record has the live checksum |
| 1 | A disk with only a served record and a damaged segment was not seen as old | Served files are checked too |

Now 679 give the same power. The other has a directory in place of a segment, and its conversion stops with the data unchanged. The remaining differences:

| cases | difference |
| --- | --- |
| 23 | `has_newer_plans` is true where the home follows a backup and has reserved plans |
| 8 | The payload also has a setpoint series that is shorter than the day |
| 8 | After an opt-out, `plan_index` refers to the submission, not to the remaining plan |
| 5 | `source` has the name that the current rule gives |

146 distinct directories are the fixture of `ConvertedInstructionTest`.

**Left out.** An old backup names no token, so it is read only for its own last round, and is never replaced. A disk that is put back from an older copy on a converted date follows its own plans
nearest to the backup, not the backup itself.
