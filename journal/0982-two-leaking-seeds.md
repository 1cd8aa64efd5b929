# 0982: The causes of two `PRIVATE` violations

Both were traced at d949a0b7, with only a class of the audit replaced, so the product's timing was the same.

**`RANDOM_ENROLLED` 920357 was a defect of the audit.** `TotalLog` keeps an unpolled home at its last polled load, and did so across epochs. A root failed with uncommitted batches, and its successor could not poll one of their members.
The audit built a working total with that home's offset alone, which no root ever had. It now returns to the committed round at each new epoch, and the seed passes at d949a0b7 with that change alone.

**`RANDOM_GRID` 830376 is the leak of journal 0801**, with `min_movers` 2. One batch lowers homes 8 and 35 by 2 W per slot. The next lowers them by 1 W, and home 41 by 3 W. Twice the second minus the first is twice home 41's revision.
That journal proves that no fix exists, and `SubtractionTest.proportionalRevisionsHideAnother` shows it without depending on timing.
