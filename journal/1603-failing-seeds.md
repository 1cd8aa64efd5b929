# 1603: Five ways in which homes stayed out, and two leaks

| symptom | cause | fix |
| --- | --- | --- |
| After a restore, a date far ahead hid an absent home only behind homes with new disks | Only the other homes knew of the lost run, and kept that to themselves | They announce it. Three reports make the date's history incomplete for everyone, and the next record stores that. One report could be a flipped bit, which would keep 32 homes out |
| `RANDOM_ENROLLED` 610090: two totals left one home's energy | The two homes that hid it had novel energies in the update, and then moved to candidates with seen ones before the total | An energy is novel only if that of every candidate is |
| `RANDOM_GRID` 500670: a connected home was `offline` for 30 s | The answer to its first watch was lost, and a poll attached it. Without a run list it had no ledger time, so loading the amended result threw inside a future, once a second | A host asks until it has a run list |
| `RANDOM_GRID` 500813: an update that lowered the cost was reverted | It was added to a working total in mid-exploration, which also dropped the best one. The last round plus the update was never judged | An update starts from the last round: the root first publishes its best total or returns. This also keeps a second update apart from one that has not fitted |
| `RANDOM_ENROLLED` 500742: an update was "never opened" | It was opened and did not fit. The checker compared whole tokens, and the coordinator adds frozen slots of a profile to the tag | The checker compares nonce and ciphertext |
| `RANDOM_DATE` 500103: a request missed its cutoff | The scenario's second request overtook the first, and a date has one open run | Delayed requests are sent in order |
| A model tester's amendment left 2-8 of 40 risen forecasts out, or all 40 | Their plans had a lookahead. The rise left that part unchanged, but a few homes followed a candidate with another night, and were too few to change it | An update goes to the followed candidate only if none changes fewer parts |

For the last, the coordinator could instead tell a zone to keep its lookahead when too few change it. That needs a second statement from every waiting home, since the first decides whether an update is due.
Keeping it only when the nearest candidate does would split homes with near ties into two groups that are both too small.

An alternative for the first leak needed no message: a home with a disk newer than the backup is never novel. It would have applied to every later date, for good.

The same tester's 90-130 opt-outs of long plans all stayed out. Some had moved a load past midnight, so 1-63 of them changed the energy of the day: too few for a split, and the rest were then too few as well.
An opt-out's energy is now exempt, as it is in the move that proposes the same change. Splits are also drawn only after the homes that must wait have been set aside. Of 100 and 130 opt-outs, 61 and 76 waited before; now 17 and 16 do.
