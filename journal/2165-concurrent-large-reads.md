# 2165: Concurrent reads ended a host (X6)

**Found by** a model tester. Three to six reads of a valid submission of 3 MB exhausted a heap of 64 MB.

**Cause.** A response was charged to the connection budget only after it was built, as a view, a string, bytes and a copy, on up to 16 threads.

**Fix.** The two routes with large responses build one at a time, and serialize straight into the response. One limit for all routes was rejected: a write that waits for a slow disk would block every read.

**Test.** `LargeReadsIT`.
