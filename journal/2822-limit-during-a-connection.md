# 2822: A link that dropped after the clearing left a charger without a limit

- **Found by** a model tester, as a lead. Journal 2380 lists it as a cost.
- **Cause:** each connection cleared all of the connector's default profiles, the host's own included, and then set the plan.

| option | verdict |
| --- | --- |
| Set the plan first | The clearing still removes it |
| Clear only after a boot | The gap stays, and another central system needs no boot |
| A temporary profile on connector 0 | It limits the connectors that the host does not drive |
| **Clear stack levels 1 to `ChargeProfileMaxStackLevel`** | Chosen. The plan has level 0, where it replaces a foreign profile |

The first three were rejected by reading, not built. That a profile replaces one of the same level and purpose is from memory of OCPP 1.6, and no real charger was tried.

- **Open:** a charger that states no such level, or one above 32, is cleared as before.
- **Test:** `ChargerFaultsTest.aLinkThatDropsBeforeTheNextProfile...`. **Cost:** up to 32 more requests per connection; not timed.
