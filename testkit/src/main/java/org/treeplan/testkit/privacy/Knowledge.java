package org.treeplan.testkit.privacy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.treeplan.protocol.privacy.Part;
import org.treeplan.testkit.simulation.Violation;
import org.treeplan.testkit.simulation.check.RunTruth;

/** Keeps what each party has read in one run, and checks what it can compute from that. */
final class Knowledge {
  private final RunTruth run;
  private final Parties parties;
  private final List<ReplyTruth> replies;

  private final Map<Integer, List<int[]>> readingsByParty = new TreeMap<>();

  private final Map<Integer, List<ReplyTruth>> listsByFirstReply = new HashMap<>();

  /** {@code replies} is a view of all replies of the run. */
  Knowledge(RunTruth run, Parties parties, List<ReplyTruth> replies) {
    this.run = run;
    this.parties = parties;
    this.replies = replies;
  }

  void addReply(int relayParty, ReplyTruth reply) {
    if (parties.isEnrolled(reply.agent())) {
      int[] holders = reply.holderSet().parties();
      requireInvariant(
          Arrays.stream(holders).filter(party -> party != Parties.OPERATOR).distinct().count()
              == Math.max(3, holders.length),
          () ->
              "the masks of enrolled agent %d are not with three other parties than the operator: %s"
                  .formatted(reply.agent(), Arrays.toString(holders)));
    }
    addMaskedSum(relayParty, List.of(reply));
  }

  /** Records a list whose masks a holder has released. */
  void addList(List<ReplyTruth> list) {
    List<ReplyTruth> secret = list.stream().filter(this::isSecret).toList();
    if (!secret.isEmpty()) {
      listsByFirstReply.put(secret.get(0).index(), secret);
    }
  }

  void addMaskedSum(int party, List<ReplyTruth> summed) {
    addReading(party, summed.stream().flatMapToInt(ReplyTruth::streamTerms));
  }

  void addMasks(int party, List<ReplyTruth> summed, int[] terms) {
    requireHiddenFromOperator(party, summed, "masks");
    addReading(party, Arrays.stream(terms));
  }

  void addProposal(int party, List<ReplyTruth> summed) {
    requireHiddenFromOperator(party, summed, "a proposal");
    addDeltas(party, summed);
  }

  /**
   * Records a change of the root's total, which rounds and signals show to the operator by zone.
   */
  void addApprovedSum(List<ReplyTruth> summed) {
    summed.stream()
        .collect(Collectors.groupingBy(reply -> run.getGrid().getZone(reply.agent())))
        .values()
        .forEach(zone -> addDeltas(Parties.OPERATOR, zone));
  }

  void checkStatistics(int party, List<ReplyTruth> summed) {
    requireHiddenFromOperator(party, summed, "masks");
    int minMovers = getMinMovers(summed);
    long memberCount = summed.stream().filter(this::isSecret).count();
    requireInvariant(
        memberCount == 0 || memberCount >= minMovers || hasOnlyExposedSites(summed),
        () ->
            "%s can open the statistics of %d members"
                .formatted(Parties.describeParty(party), memberCount));
  }

  /** An update awaits its members, and names them to the operator. */
  void checkPunctualReplies(List<ReplyTruth> summed, Predicate<ReplyTruth> isPunctual) {
    int minMovers = getMinMovers(summed);
    long punctualCount = summed.stream().filter(this::isSecret).filter(isPunctual).count();
    requireInvariant(
        minMovers == 1
            || summed.stream().allMatch(ReplyTruth::isUpdate)
            || punctualCount >= minMovers
            || summed.stream().noneMatch(this::isSecret),
        () -> "late replies are opened with " + punctualCount + " punctual ones");
  }

  /**
   * Returns what each party can open with all of its roles in all iterations, and checks that these
   * sums are disjoint, consist of whole lists and have {@code min_movers} movers. Every combination
   * of them then has as many.
   */
  List<OpenedSum> verifyOpenableSums() {
    List<OpenedSum> sums = new ArrayList<>();
    readingsByParty.forEach(
        (party, readings) -> {
          BitSet covered = new BitSet();
          String subject = Parties.describeParty(party) + " can open ";
          for (int[] sum : OpenableSums.computeBasis(readings)) {
            List<ReplyTruth> movers = listMovers(Arrays.stream(sum).mapToObj(replies::get));
            checkChangeCounts(subject, movers);
            requireInvariant(
                Arrays.stream(sum).noneMatch(covered::get), () -> subject + "overlapping sums");
            requireInvariant(
                countRepliesInWholeLists(sum) == sum.length, () -> subject + "a part of a list");
            Arrays.stream(sum).forEach(covered::set);
            if (!movers.isEmpty()) {
              sums.add(new OpenedSum(party, movers));
            }
          }
        });
    sums.sort(Comparator.comparingInt(sum -> sum.movers().get(sum.movers().size() - 1).index()));
    return sums;
  }

  /**
   * Each part needs no change or k of them. Exposed sites hide nobody, and the energy of moves is
   * exempt. So is a night that only repeats the morning.
   */
  private void checkChangeCounts(String subject, List<ReplyTruth> movers) {
    boolean changesLookahead =
        movers.stream().anyMatch(reply -> !reply.isExposed() && reply.isLookaheadMover());
    for (Part part : Part.values()) {
      if (part == Part.NIGHT && !changesLookahead) {
        continue;
      }
      long count =
          movers.stream()
              .filter(reply -> !reply.isExposed() && reply.changedParts().contains(part))
              .filter(reply -> part != Part.ENERGY || reply.isUpdate())
              .count();
      requireInvariant(
          count == 0 || count >= getMinMovers(movers),
          () ->
              "%sa sum of %d changes of the %s"
                  .formatted(subject, count, part.name().toLowerCase(Locale.ROOT)));
    }
  }

  /** Returns k of the zone of {@code summed}. */
  int getMinMovers(List<ReplyTruth> summed) {
    return run.getSpec()
        .getMinMovers(summed.isEmpty() ? 0 : run.getGrid().getZone(summed.get(0).agent()));
  }

  void requireInvariant(boolean condition, Supplier<String> message) {
    Violation.require(
        condition, Violation.Invariant.PRIVATE, () -> "run " + run.getId() + ": " + message.get());
  }

  /** Returns whether {@code summed} has only updates of sites that a sum cannot hide. */
  private static boolean hasOnlyExposedSites(List<ReplyTruth> summed) {
    return !summed.isEmpty() && summed.stream().allMatch(ReplyTruth::isExposed);
  }

  private void addDeltas(int party, List<ReplyTruth> summed) {
    addReading(party, summed.stream().mapToInt(reply -> Terms.getDeltaTerm(reply.index())));
  }

  private void addReading(int party, IntStream terms) {
    readingsByParty
        .computeIfAbsent(party, unused -> new ArrayList<>())
        .add(terms.filter(term -> !knowsTerm(party, term)).sorted().toArray());
  }

  /** A holder can compute each of its masks. The operator's own plans are treated as public. */
  private boolean knowsTerm(int party, int term) {
    ReplyTruth reply = replies.get(Terms.getReplyIndex(term));
    return Terms.isDelta(term)
        ? !isSecret(reply)
        : term != Terms.getPadTerm(reply.index())
            && reply.holderSet().parties()[Terms.getSide(term)] == party;
  }

  boolean isSecret(ReplyTruth reply) {
    return !parties.isKnownToOperator(reply.agent());
  }

  private List<ReplyTruth> listMovers(Stream<ReplyTruth> summed) {
    return summed.filter(this::isSecret).filter(ReplyTruth::isMover).toList();
  }

  private void requireHiddenFromOperator(int party, List<ReplyTruth> summed, String vector) {
    requireInvariant(
        party != Parties.OPERATOR
            || summed.stream().noneMatch(reply -> parties.isEnrolled(reply.agent())),
        () -> "the operator can read " + vector + " of enrolled homes");
  }

  private int countRepliesInWholeLists(int[] sum) {
    return Arrays.stream(sum)
        .mapToObj(reply -> listsByFirstReply.getOrDefault(reply, List.of()))
        .filter(
            list -> list.stream().allMatch(reply -> Arrays.binarySearch(sum, reply.index()) >= 0))
        .mapToInt(List::size)
        .sum();
  }
}
