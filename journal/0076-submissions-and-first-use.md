# Damaged plans, submissions during a run, and first use

## A damaged newest plan file

The agent joined with the previous version, which the household had replaced. Blocking the whole
date would take out all agents of a stand-in host for one file. The agent number is now part of the
file name, so only that agent abstains until it submits again. Older versions still resolve tokens.

## Submissions during a run

A PUT blocked a thread on two ledger reads, and the second could give 503 after the plans were
stored. No number of reads sees a join in flight. Now there is one asynchronous read, plans are
stored even if it fails, and the selection's `has_newer_plans` compares the counted plans with the
latest submission.

## Following the guides with the release archive

Three replicas, three stand-in hosts with 600 agents and four one-agent homes at `-Xmx64m`, one of
them dial-out only. `faketime` moved the replicas to the days before the DST transitions.

| finding | change |
| --- | --- |
| `schedule set` accepted settings that could open no run; only the leader's log said so | The schedule has a `problem` field, which `status` and the dashboard show |
| Three homes with an address, the documented minimum, opened no run: each of two cohorts needs three outside it | The guide asks for 24. Estimated, not measured: about 0.1% of draws then fail |
| A starting replica logged enrolled homes as revoked, and logged roots of replayed runs | Reworded; roots are logged on their first heartbeat |
| strace of the dial-out home: 2 fsyncs at first start, 3 for the submission, 0 in 10 rounds | `PlanStoreTest` now counts them with JFR |

## Tests for failures known from other home energy software

| failure | test |
| --- | --- |
| Wrong slot count or start | `JsonPlansTest.alignsByInstant`, `refusesValuesThatDoNotFitTheDay` |
| Two UTC offsets in one file | `CsvPlansTest.readsConcatenatedEmhassFilesWithTwoOffsets`, `StandardProfileTest` |
| Missing unit, NaN or a sentinel value | `JsonPlansTest.namesPlanSlotAndCause`, `HostApiTest.aRefusedSubmissionKeepsTheEarlierPlans` |
| Flipped sign | `JsonPlansTest.appliesUnitSignAndNumericStrings`, `TotalExportTest` |
| Infeasible solver output | `JsonPlansTest.refusesUnusableEmhassResults` |
| Wrong clock | `CertificateAuthorityTest.validatesWithAWrongClock`, `HostApiTest.healthReportsClockSkew`, `ArchitectureTest.protocolReadsNoSystemClock`. None steps a clock during a run |
| Carrier NAT | `HostProcessIT`, `EnrollmentIT` |
| A dead link that stays open | `TransportTest.closesASilentLinkAndReconnects`, `FaultDriverIT` |
| SD card wear and corrupt files | `PlanStoreTest` |
| Oversized sensor attributes | `HostApiTest.theLargestSelectionFitsHomeAssistantsAttributeLimit` |
