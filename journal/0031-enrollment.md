# Enrollment tokens, revocation and renewal

## Problem

A home must authenticate a ledger that it has never seen, keep its secret from the operator, and
survive a crash at any step. The log may apply a command twice, with other commands in between.

## Decisions

- **The token contains the CA certificate.** A fingerprint would be several hundred characters
  shorter, but needs a first connection that trusts any server. Tokens are pasted, not typed.
- **Keys reach the disk before the request.** Otherwise a crash after the commit consumes the token
  and loses the key. The TLS key's fingerprint is the idempotency key of the redemption.
- **Revocation is by key, not by serial number.** Any replica can then sign again for a retry
  without a log entry. Revoked keys, revoked credentials and closed invitations are remembered, so a
  replay restores nothing; a property test replays random earlier commands to check it.
- **A restored secret keeps the agent and host numbers**, because frozen rosters name both. A new
  secret gets new numbers, so that cached public keys never become stale.
- **Renewal is key rotation on request.** The plan was automatic renewal before expiry. But expiry
  makes every handshake depend on a home's clock, and the ledger already decides which key is valid.
- **The client generates an API token** and sends its hash. With a server-generated token, a retry
  after a lost response would find the name taken by a token that nobody has.

## Wrong guesses

- At first a new invitation invalidated the earlier ones for that home. An operator who appends ten
  rows to a list and submits it again would have invalidated every token already mailed, and a
  delayed first attempt could have invalidated the tokens of its own retry. Now all stay valid until
  one is redeemed or the operator revokes them.
- The integration test first expected the next query of a replaced device to fail, and it succeeded:
  the transport checked an open connection's key only at each keepalive (5 s). Making the test wait
  for the disconnection would have hidden the gap. A replica now checks its registry at each socket read
  and write. The write matters because a follower may learn of the revocation only at the read
  barrier of the query that it is answering.

## The list of homes

Of 72 spreadsheet variants of one file, 57 gave the expected result, 15 were refused with the cause
(such as `n/a`, units in cells or a total row), and none was misread.
