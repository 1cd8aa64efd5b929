# Which nodes are enforced

**Problem.** Node totals are published with the city's total. "At least 1,000 homes per node" is not enough: a substation minus
its enforced feeders is the total of the homes that remain, and so is the city minus its substations. Generated grids end in a
feeder of arbitrary size, and one home that is missing from `homes.csv` is a remainder of one.

Every sum or difference of published totals is a combination of zones (homes with the same lowest enforced node). So the
condition is that each zone is empty or has 1,000 homes that the operator does not know. Stand-ins do not count beside enrolled homes.

**Options** for a node whose own zone has 1-999 homes. None was measured; they differ in what they guarantee.

| Option | Verdict |
| --- | --- |
| Refuse the grid | The roster changes after `grid set`, so a scheduled run could fail to open |
| Count the remainder in a sibling's total | That total would be wrong |
| Do not enforce the parent | The remainder moves up, and the city's total is always published, so a feeder must go anyway |
| Do not enforce one descendant | Chosen. One node usually suffices. It is the one with the highest import limit per home, which needs no plan data |

The cost: one unassigned home in a three-level grid omits a substation and a feeder. `grid set` therefore accepts invited homes,
and the run warns.

**Amendments.** The first idea was to plan the current grid again. But the ledger knows only the base's zone totals, so it
cannot move a joined home to another node, and the difference would be that home's plan if it could. An amendment runs the same
selection on the base's nodes and memberships, with the current limits. Zones can then only merge, and their totals add.

**Size.** The stored grid names agents by id, because enrolling a new device changes the number. Hosts get one zone index per
roster index in the fewest bits: 25.5 kB for 40,000 homes in 20 zones, against 160 kB as 32-bit integers and a budget of 3 MB a day.

**Rounds.** The ledger handles every total as a list of zone totals, with one element without a grid, so there is one code path.
A list of rounds over HTTP leaves the node totals out: 600 rounds of 24 nodes would be about 11 MB for each dashboard.
