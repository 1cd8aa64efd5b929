# An explicit state for a run

## Problem

`RunRecord` (657 lines) derived its phase from two flags, the latest round and the presence of an inheritance, and each command
tested its own combination. `RunCatalog` had a mutable mode for the entry's format version, which a read-only validation
also set, and reached the grid and the roster rules through three callbacks.

## Changes

| change | net lines of `protocol` |
| --- | --- |
| `RunState` with its legal transitions; `RunLifecycle`, created per entry with its version; one profile cache; `Reason.require` | -85 |
| `RoundLog` builds the rounds; constructors and methods that only tests used are removed | -64 |
| Callers read invitations and credentials from their stores; one validation of an agent | -29 |

`RunRecord` has 580 lines, `RunCatalog` 191 instead of 452 beside the 242 of `RunLifecycle`, and `LedgerState` 381 instead of 436.

## Wrong guesses and rejected options

- The aim was 700 fewer lines, on the guess that cover, rollbacks and joins had left much behind. A scan of the class files'
  references found two unused methods in `protocol` and a few constructors for tests. A search for repeated runs of four lines found only
  declarations and schemas.
- In a first version the record created a round and the caller appended it to the log. A caller could then change the tokens without a
  round. One `RoundLog.Commit` now does both.
- `RunState` does not replace `RunPhase`, whose four values are in the HTTP API.
- The snapshot keeps its flags, from which `RunState` is derived once at loading. Formats 3 and 4 need that derivation anyway.
- Replaying format 3 takes about 250 lines. They stay, because a backup archive holds a log.
- `hasRounds` remains in the poll, the epoch and the root. The last two derive it from the baseline's `RunState`.
