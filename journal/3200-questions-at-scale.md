# 3200: Questions for many machines

One machine holds neither 200,000 homes that submit through their APIs nor 1,000,000 connected ones.

1. Where does the time go at 1,000,000 homes, with the leader or a gateway killed, before and after the speed work?
2. Where does it go between the gate and 1% at 200,000 homes under field conditions, if nine in ten revise before the gate, and if many also fail again and again?
3. Do late plans, revisions and a grid together survive a partition and a power loss of all replicas at that size, and when do the homes have the final round?
