# 0311: Repeated batches

**Problem.** A batch can be opened without being committed: its root is lost, or it does not fit under the committed cost. If the next batch has the same
offsets but one, the difference is that home's offset. The options below were reasoned about, not measured.

| option | verdict |
| --- | --- |
| Any two batches are equal or differ in `min_movers` members | Unsound. The batches A, C and A + C + x pass, and give x |
| A rank condition: no linear combination of the batches has fewer than `min_movers` members | Sound, but complex |
| **Split groups only into parts that could be opened alone** | Chosen |

A group is a set of offers that have been in exactly the same batches, so no linear combination separates them. `BatchRule` permits a batch if the part
of each group inside it, and the part outside, is empty or could be opened alone. The offers that are in no group must meet the same condition.
The ledger records each batch before its masks are released, and later runs of the date inherit the groups. A group is dropped once all its homes have new anchors.

**Cost.** If a group has lost one home, the next batch leaves out more until the omitted ones hide each other. That holds out up to `min_movers`
homes per damaged group, which stay estimates. A group that is too small to split waits whole.

Round 0 is a batch too, so this replaces the cover of a repeated round 0.

**After a restore** the ledger may have lost the record of a release. The first run then records its first batch with one unknown offer per zone, and does not release
it. That offer never returns, so the batch that is opened leaves out `min_movers` enrolled homes per zone.

## Faults of the first version

- A revised offset counted as new. If an uncommitted batch's homes all revised at the same energy, the next batch gave the energy of one added home.
  Such an offer no longer counts toward `min_movers`.
- Round 0 polled every home that had made no offer yet. While plans kept arriving, each repetition had 1-31 new members and was refused: round 0 came
  after 39 s instead of 8 s in one simulated run of 5,000 homes. A repetition now polls only its planned members. The run was not repeated.
- Two equal sketches were taken as equal shifts, but a lone home's two positions coincide once in 512 times. The sketch now has a word of whole hashes.
