# 1,000,000 connected homes on separate machines

## The question

One machine with 32 cores and 128 GiB cannot hold 1,000,000 homes with a connection each, and its processes may have only 20,000 file descriptors, so no gateway there
reaches 100,000 homes. Does a run of 1,000,000 homes reach a 1% gap in 30 s with at most 64 cores for the operator, and which step takes longest?
First, one small machine answers how many descriptors and which Java such machines have.
Then a quarter of the size shows what breaks first, at a third of the cost.
