# 0007: Derive the wire encoding from the record types

**Problem.** About 60 message, command and snapshot types need a compact, bounded decoder, and two of them are sent
80,000 times per iteration.

**Options.** None but the chosen one was built.
- Protocol Buffers: a second set of types to convert to and from, and no bulk copy of a `long[]`.
- Jackson with CBOR: works on records, but writes each masked word with its own header.
- A reader and writer per type: 120 functions that must agree, each with its own bounds checks.
- **One codec derived from records and sealed interfaces.** Bounds are checked in one place, one property test covers
  every type, and a class that is not a record (a plan set, a secret) has no encoding, so a message that contains one
  fails when the process starts.

**Cost.** 1.2 us to encode and decode a member's message. The layout follows the declaration order, so a changed record
changes the stored format; fixtures guard against that. 0006 has what was done about the two frequent messages.
