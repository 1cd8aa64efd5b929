# Slow and greedy clients

## Problem

Routes read bodies and wrote responses on a pool of 16 threads, so 16 slow clients stopped all others. The limit of
4,096 connections ignored the heap: about 425 exhausted 64 MB. On the peer port, 1,024 stalled handshakes refused
every host.

## Options

Only the last was built, so the others have no numbers.

- More threads, or a minimum data rate: these change only the number of clients needed.
- Authenticate before reading: renewals have no token, and a client with a token can be slow too.
- Refuse beyond a limit that fits the heap: whoever fills the limit first locks out the others.
- Buffer both directions without a thread, charge all of it to a quarter of the heap, and evict from the address that
  holds the most. Chosen, because a client that fills the budget displaces itself.

Peer handshakes have a grace period of 5 s. Without it, a mass reconnect could evict each handshake before it ends.
That period and the 64 KiB per connection are estimates, not measurements. The cost of the design is that a response
is held whole in memory, and that an evicted client sees a closed connection instead of status 503.

## Result

`ClientIsolationTest` uses a 64 MB heap with 4,200 silent sockets, 32 stalled uploads, 48 incomplete uploads of 2 MB,
32 clients that do not read 6 MB, and 700 idle connections. All five cases fail at 20637b5 and pass now, as do 1,100
stalled handshakes on the peer port.

Not covered: the Raft port, and an enrolled peer that reserves the transport's input budget with an incomplete frame.
