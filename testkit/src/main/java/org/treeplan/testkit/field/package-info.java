/**
 * Runs and scores an afternoon under field conditions. A seed draws:
 *
 * <ul>
 *   <li>Links: A 40 ms round trip with 20 ms of jitter, and 10 Mbit/s up.
 *   <li>Standard faults: A changing 1% delayed by 0.2-5 s; 2% offline, half of them mid-run; a dead
 *       child of the root; a paused root.
 *   <li>Always slow: 5-25% of the homes, by 0.5-6 s; in half of the seeds also the largest sites.
 *   <li>Plans: They arrive one home at a time; 20% are revised before the start and 2% after;
 *       0.02-10% first arrive after it.
 *   <li>Revisions, in a third of the seeds: Up to 2% of the homes revise 1-4 more times, at any
 *       time until the cutoff.
 *   <li>Declared energy: Off by up to 20% per home, and 10% in common.
 *   <li>Outage, in half of the seeds: 10-100% of the homes, from before or after the start until at
 *       least 120 s before the final entry.
 *   <li>Failures: Ten faulty devices, one of them a collector or the root; a replica is killed with
 *       its gateway.
 *   <li>With {@code --repeated-failures}: 5-25% of the homes are down for 1-8 s at a time, at
 *       random intervals of up to 10-60 s. Another 2-30% revise until 60-180 s before the final
 *       entry.
 *   <li>With {@code --mass-revision}: Nine homes in ten revise between the start and gate closure.
 *   <li>With {@code --device-share}: These homes describe a car and a boiler before the run opens.
 *       Their plans pass midnight, but the figures cover only the day.
 * </ul>
 *
 * <p>The figures are:
 *
 * <ul>
 *   <li>{@code gap_percent}: The peak of the instructions at the cutoff, between the bound (0%) and
 *       the default plans (100%). Offline and faulty homes are scored, and fixed in the bound, at
 *       their counted load. The run fails if another home's instruction is none of its last plans.
 *   <li>{@code committed_gap_percent}: The same for the final round's total.
 *   <li>{@code followed_peak_watts}: The peak with offline homes at their instructions too.
 *   <li>{@code not_counted_exactly}: Connected homes that wait.
 *   <li>{@code max_zone_missed_gate}: The most of them in one zone whose last plans preceded the
 *       gate. With {@code --rise}, nine homes in ten raise their plans until then.
 *   <li>{@code overloaded_nodes}: Nodes whose limit the instructions exceed. For {@code
 *       infeasible_nodes} of them, an outside bound shows that the fixed homes make this certain.
 *   <li>{@code unfired_faults}: Faults whose message was never sent, as when no home can move.
 *   <li>{@code time_to_1_percent_s}: From gate closure at 120 s, or from the last return or
 *       submission if that is later. Hosts keep no earlier instructions, so a home that waits in
 *       that round is scored at its default plan, or at its instruction if it waits until the end.
 *       Not scored if homes revise until the cutoff.
 *   <li>{@code polls_mean}, {@code polls_p95}: Polls that a connected home has answered, including
 *       roll calls and the warm-up.
 * </ul>
 *
 * <p>On real processes, plans arrive over HTTP, links have no bandwidth limit, and homes in an
 * outage are silent but stay connected.
 */
package org.treeplan.testkit.field;
