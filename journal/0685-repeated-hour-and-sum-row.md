# F7: a newest-first file, and a sum row with a year

**Found by** a model tester of the inputs. A newest-first file had the two passes of a repeated hour swapped. `Total 2026` got an enrollment token.

**Cause.** Descending order was detected only by a row exactly two hours later. A sum needed a label from a list, or an id without digits.

**Fix.** `TimeAmbiguities` takes the order from the rows around the repeated hour. A row that equals the sum above it is refused if its id has
another format than all earlier ids, or a new sum word. Skipping it instead could drop a real home.

**Tests.** `AmbiguousCurveTest.refusesARepeatedHourInDescendingRows` and `AgentCsvTest.refusesASumWhoseLabelHasDigits`, which failed before.
