# Reading ledger format 3

## Problem

Format 3 is defined by the shapes and names of the records of release 0.1.0, which are about to change. The Raft envelope
around each entry used the same codec, which the plan had overlooked. The plan store did not.

## Options

| Option | Outcome |
| --- | --- |
| Keep the old codec on the current records | Not built: it breaks with the first added field |
| Frozen copies of the records, with converters | Not built: every change to a constructor edits the converters |
| Transcode the bytes from a frozen description | Chosen |

The description is a `.proto` file, generated once by reflection from the released classes. Field order and type names
define the old bytes; numbers and types define the new ones. `SchemaTest` uses the same file to check that no released
number changes its type or disappears without `reserved`.

Data is converted as it is read and no file is rewritten, so there is no migration step that a crash could interrupt. A
log may mix both versions, and the next snapshot is format 4. Replay runs validation again, so `LedgerFormat.Entry`
carries the version: a new check must not refuse an entry that format 3 accepted.

A nested message and `bytes` are the same on the wire, so old checkpoints became opaque without a special case.
