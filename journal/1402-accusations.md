# 1402: Which accusations are evidence

**Problem.** Three faulty collectors in a row got a healthy holder excluded and named (`FaultyRoleTest`). A collector also stopped at the first
message that it could not open, so every collector that could open nothing accused the same holder.

| option | why not |
| --- | --- |
| Require more accusers | Any number can be reached, and each costs a faulty holder's cohort another iteration |
| Drop the accusations once another agent opens the holder's output | Three faulty collectors in a row still convict, and a holder that fails now and then is never named |
| The accuser reveals the message's key to the coordinator | It gives the operator one of the three masks |

**Choice.** An accusation must be consistent with the rest of the response. An accuser declines its task and opens all of its input. A response that has a
result, names a stranger or names all of three or more senders only costs the accuser its roles. A true accusation now loses that collector's other pools for one iteration.

**What remains.** Three devices that each decline and fail on just the same sender's messages cannot be told from a faulty sender.
