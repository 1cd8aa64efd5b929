# 2301: Grids that no root can search (X2, and two leads)

**Found by** a model tester. With 2,000 zones, every home that became the root ran out of memory. [2103](2103-heap-of-a-root.md) raised the heap to 512 MB, and the case holds, but nothing bounded the grid.

| input | fault | fix |
| --- | --- | --- |
| Many enforced nodes, or short slots | The same crash at a larger size | With enrolled homes, a run is refused above 1,250,000 nodes times slots. At the 260 bytes each of 2103, that is 325 MB of live heap |
| A chain of 40,000 nodes | Accepted, and no run could open | `grid set` refuses more than 100 levels |
| Other load near 10^15 W on 100 nodes | The summed shortfall overflowed, so a worse round compared as better | A node's limit asks for at most 100 GW of import or export |

The first is checked when a run opens, because the enforced nodes depend on its roster.

**Tests.** `AmendmentRoutesTest.refusesMoreEnforcedNodesThanAHomeCanSearch`, `GridTest.theSummedShortfallOfTheLargestOtherLoadsDoesNotOverflow`.

**Cost.** A grid that defines more nodes than that is planned twice per run.
