/**
 * Injects the faults of each {@code Scenario} into real processes.
 *
 * <ul>
 *   <li>{@code KILL_...}: SIGKILL of the root's host, the host of a child of the root, the ledger
 *       leader, or all processes.
 *   <li>{@code PAUSE_...}, {@code LONG_PAUSE}: SIGSTOP until further rounds are committed; the
 *       root's host and the leader together for 65 s.
 *   <li>{@code ISOLATE_...}: A silent partition in one or both directions, Raft links included.
 *       Clients still reach both sides. Isolating the root or the leader must end the epoch.
 *   <li>{@code OLD_}, {@code EMPTY_}, {@code TORN_}, {@code CORRUPT_REPLICA}: One of the two
 *       replicas that stored the latest rounds loses them, while the other is paused.
 *   <li>{@code OLD_}, {@code EMPTY_}, {@code TORN_}, {@code CORRUPT_HOST}: A host takes part with a
 *       damaged disk, then imports its plans again.
 *   <li>{@code FULL_DISKS}: All replicas and one host restart on a full tmpfs. Needs root.
 *   <li>{@code WRONG_CLOCKS}: Hosts' clocks are off by 2 to 20 hours, replicas' by 2 s. Needs
 *       {@code faketime}.
 *   <li>{@code STANDARD_FAULTS}: A changing 1% of stragglers, 2% offline, a dead child of the root,
 *       a paused root.
 *   <li>{@code OUTAGE}: 10 to 35% of the agents are offline, half of them before they join. All
 *       must be admitted after they return.
 *   <li>{@code UPDATE_ROOT}, {@code UPDATE_LEADER}: A tenth of the agents miss round 0. The root's
 *       host or the leader is killed at random times, up to four, until a round counts their
 *       update.
 *   <li>{@code WAITING_DISK}: A host loses its disk while 20 of its agents wait, and again after
 *       the final entry. The backups must give the same selections.
 *   <li>{@code AMENDMENT}: After 16:00 local time, a first run and two caps, each under the
 *       standard faults: one by CLI after some homes revise the rest of their day, and one by HTTP,
 *       only if it is met, while the leader is killed. Before them, a dry run and an infeasible cap
 *       lose their leader and their root, and must change nothing. A rolling amendment ends it.
 *   <li>{@code LOOKAHEAD}: Half of the plans go past midnight. Standard faults, and the leader is
 *       killed after the horizon changes.
 *   <li>{@code DAILY_INPUTS}: An open run gets prices by CLI and a limit by HTTP, and all replicas
 *       are then killed. Standard faults.
 *   <li>{@code GRID}: A run with feeder limits, then an amendment for a lower one while the leader
 *       is killed. Standard faults; needs 2,000 agents.
 *   <li>{@code OVERLAPPING}: On a cluster of its own, 3 of 8 hosts and 2 of 5 replicas at a time
 *       are killed, paused or lose their disk, in turns, from the opening through the cutoff.
 * </ul>
 *
 * <p>A scenario fails with {@code LIVENESS} if rounds stop during the failure of one process, if
 * the cluster does not recover, or if the instructions of a sample of each host's agents do not
 * become their final selections.
 */
package org.treeplan.testkit.fault;
