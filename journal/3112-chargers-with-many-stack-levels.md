# 3112: A charger with many stack levels lost its limit

- **Found by** a model, as the rest of 2822.
- **Cause:** above 32 levels, or without a stated number, each connection cleared all default profiles, the host's own included, before it set the plan.
- **Fix:** the host clears levels 1 to the stated one, or to 255, with 32 per poll, so the plan is set after the first 32 as before. A charger without a usable number is cleared at once only if the host's record has no limit in force, or if it refuses a level.
- **Rejected:** a temporary profile on connector 0, which limits other connectors and would be a second mechanism.
- **Limits:** a foreign profile above level 255 stays if it is installed while the host's plan is in force. A host without a record, as on a new disk, still clears such a charger at once. No real charger was tried.
- **Test:** `ChargerFaultsTest.aChargerWithManyStackLevels...` and `aForeignProfileIsClearedBesideTheHostsOwn`. **Cost:** up to 255 requests in 8 polls per connection of such a charger; not timed.
