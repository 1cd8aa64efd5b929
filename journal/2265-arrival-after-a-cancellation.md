# 2265: Events after `skip` and `finished` (M6, M13)

Model testers found that `plugged_in` with a departure inherited the 0 kWh of a cancelled session, and that `unplugged` undid a `skip`. A cancellation was a session without energy, which the next event copied or replaced.
It is now a state of the session, with a row in the table of `EventRules`. Test: `EventRulesTest`.
