# 2120: Review of six changed checks

By a model reviewer who wrote none of them, of 7891512f..d1a85489.

| check | change | verdict |
| --- | --- | --- |
| `RelayTest` | The shared `pollHosts` closed at 75% of the answers instead of 100%, for the sake of one new test | **An unneeded change of two older tests. Restored:** the fraction is a parameter, and only the new test passes 0.75 |
| `FaultyFirstRootTest` | The second fault damages the mask that a deputy reveals, since a deputy no longer reveals a total | As strict. The assertions are the same, and they count the excluded devices, so a fault that does not fire fails the test |
| `AuthorityTest` | `StoreFloor` is exempt from "every command of a host is forbidden" | As strict for every older command. For the new one it requires a refusal, which fails if the sender is not checked |
| `LostRunTest` | Both candidates have 200 W in one slot of the day | The assertions are the same, but the input is easier: a day without load now needs the coin ([1902](1902-movers-of-the-day.md)). That follows a stricter privacy rule, so the old input cannot be restored |
| `ReplyLog` | A first plan counts as a change of load and energy, even if it is zero. An exemption for updates moved into `PlanParts` | The first is looser, and right: a plan of zeros is as unknown to an observer as any other. The second now covers moves too, and is stricter |
| `WaitingChecker` | It ignores the polls of an earlier epoch, and counts a decision only when a host sends it | As strict. A deposed leader's tokens are not those of the present root, and a decision was counted again when a gateway forwarded it. Fewer attempts put more homes into the check of the last update |
