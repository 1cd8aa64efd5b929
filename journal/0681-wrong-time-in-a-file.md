# F2: a file's values at the wrong time

**Found by** a model tester of the inputs.

| how it showed | cause | fix |
| --- | --- | --- |
| Hours 0-47, or 144 slots, filled one day | Only the row count set the step | An `hour` index has one row per hour. Another is refused if it fits a day and its lookahead |
| `UTC +1`, `EET/EEST` and `date (UTC)` were ignored | One pattern on one header; no match meant local time | `ZoneNames` reads every time and date header with the JDK's zone database. A foreign abbreviation needs the option |
| `17:00 - 20:00 UTC` started in local time | Each end was parsed alone | The end's zone applies to both |
| 22:00-24:00 UTC vanished in summer | Only a period past the file's midnight recurred | Each undated period recurs on any adjacent date that overlaps the day |
| `EndDateTime`, and 01:00-24:00, were starts | Camel case was one word; no end word meant a start | Words end at a change of case. `TimeAmbiguities` refuses the two midnight forms |
| A fallback curve in UTC was local | `enroll join` compared the file's zone with UTC | It reads the ledger's zone from `/health` |

A first version accepted an abbreviation if any of its zones had the ledger's offset. EET then passed in an Amsterdam summer, since some EET zones
have no summer time. Now it must name the ledger's zone, or all of its zones must have that offset.

**Tests.** `AmbiguousCurveTest` and `EnrollmentInputsIT`, which failed before.

**Cost.** A 10-minute curve beside an index needs timestamps, or no index, at 15-minute slots: it cannot be told from 36 hours. `/health` has one more field.
