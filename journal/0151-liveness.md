# 0151: What broke `LIVE` in the new protocol

The limit and the checker's conditions are unchanged. Each cause was found by replaying one failing seed with `--trace`.

| cause | change |
| --- | --- |
| A deposed leader got a later epoch granted, so the relays ignored the real leader | An epoch ends when the ledger shows a later one |
| A restarted member answered a poll again, with the same token pad | Its first answer after a start carries only its status |
| A host was routed through a gateway that it had left | The gateway that heard from it last has the route |
| A relay doubled its timeout because members that were already silent stayed so | Only members that answered their last poll count toward the quorum |
| An answer that arrived between two polls was reported to nobody | The relay asks for a poll of that member |
| A restarted relay had lost the members' requests for a poll | Its first reply says so, and all its members are polled |
| A lost reply in a poll that awaits everyone cost the full 8 s | A repeated poll is answered with the status |
| A window that closes on silence stayed open under a trickle of late replies | It lasts at most twice the time of the quorum |
| Too few homes gave cover for a late join | The requested share follows the observed yield |
| Joins that no sum had held were counted as rejected | Only opened joins count |

I had expected the timeouts to be the problem. Eight of the ten were lost state or lost news.
