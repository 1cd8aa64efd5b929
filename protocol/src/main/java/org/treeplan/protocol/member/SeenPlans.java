package org.treeplan.protocol.member;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.treeplan.protocol.message.Poll;
import org.treeplan.protocol.token.Token;

/** A member's plans in the seen totals of its date, in their order. Not thread-safe. */
final class SeenPlans {
  /** Precedes a total that does not continue the one before it. */
  private static final long RESTART = 0;

  /** Precedes the plan of an earlier total, from which a restart continues. That is no change. */
  private static final long REWIND = 1;

  private static final long[] NO_DIGESTS = {};

  /** A change in a seen total. A join leaves the standard profile, and starts at zeros. */
  record Step(int[] previous, int[] next, boolean isJoin) {
    static Step create(int @Nullable [] previous, int[] next) {
      return new Step(previous == null ? new int[next.length] : previous, next, previous == null);
    }

    /** Ignores the small drift of a forecast, whose values recur by chance. */
    boolean changesSlot(int slot) {
      return Math.abs((long) next[slot] - previous[slot]) >= PlanParts.MIN_RESIDUAL_WATTS;
    }
  }

  private long historyId = Poll.INCOMPLETE_HISTORY;
  private int totalCount;

  /** No two neighbors are equal. */
  private long[] digests = NO_DIGESTS;

  private Token lastToken = Token.STANDARD_PROFILE;
  private int version;

  /** By digest, the plans that have been resolved; empty for a lost one. */
  private Map<Long, Optional<CountedPlan>> plansByDigest = Map.of();

  /** Adds the seen tokens of {@code row}, unless totals before them are missing. */
  void recordPoll(MemberPoll poll, int row, TokenKey key) {
    if (poll.poll().historyId() != historyId) {
      historyId = poll.poll().historyId();
      totalCount = 0;
      digests = NO_DIGESTS;
      lastToken = Token.STANDARD_PROFILE;
      version++;
    }
    int seenCount = poll.poll().seenCount();
    if (totalCount < seenCount && poll.hasSeenTokensFrom(row, totalCount)) {
      List<Token> tokens = poll.streamSeenTokens(row).toList();
      // The poll may repeat tokens whose acknowledgement the coordinator lacks.
      // A later rewind repeats tokens too.
      int knownCount =
          tokens.stream()
                  .takeWhile(token -> token.isJoined() || token.ciphertext() <= totalCount)
                  .toList()
                  .lastIndexOf(lastToken)
              + 1;
      for (Token token : tokens.subList(knownCount, tokens.size())) {
        long marker = token.ciphertext() < 0 ? REWIND : RESTART;
        addDigest(token.isJoined() ? key.decryptDigest(token) : marker);
        lastToken = token;
      }
      totalCount = seenCount;
    }
  }

  private void addDigest(long digest) {
    if (digest != (digests.length == 0 ? RESTART : digests[digests.length - 1])) {
      digests = Arrays.copyOf(digests, digests.length + 1);
      digests[digests.length - 1] = digest;
      version++;
    }
  }

  int getTotalCount() {
    return totalCount;
  }

  /** Returns whether the digests are those of all totals that the operator has at {@code poll}. */
  boolean isComplete(Poll poll) {
    return historyId != Poll.INCOMPLETE_HISTORY && totalCount >= poll.seenCount();
  }

  /** Returns how often the member has left its standard profile. */
  int countJoins() {
    return (int)
        IntStream.range(0, digests.length)
            .filter(index -> isStep(index) && (index == 0 || digests[index - 1] == RESTART))
            .count();
  }

  /** Returns the number of changes, also to lost plans. */
  int countSteps() {
    return (int) IntStream.range(0, digests.length).filter(this::isStep).count();
  }

  private boolean isStep(int index) {
    return isPlan(digests[index]) && (index == 0 || digests[index - 1] != REWIND);
  }

  /** Returns a non-negative number that changes whenever the digests do. */
  int getVersion() {
    return version;
  }

  /** Looks up, in one search of {@code loads}, the digests that no earlier call has. */
  void resolvePlans(MemberLoads loads) {
    Set<Long> missing =
        streamDigests()
            .boxed()
            .filter(digest -> !plansByDigest.containsKey(digest))
            .collect(Collectors.toSet());
    if (!missing.isEmpty()) {
      Map<Long, CountedPlan> found = loads.findPlans(missing);
      Map<Long, Optional<CountedPlan>> merged = new HashMap<>(plansByDigest);
      missing.forEach(digest -> merged.put(digest, Optional.ofNullable(found.get(digest))));
      plansByDigest = Map.copyOf(merged);
    }
  }

  /** Makes {@link #resolvePlans} look up all digests again, as a lost plan may have returned. */
  void forgetPlans() {
    plansByDigest = Map.of();
  }

  /**
   * Returns each distinct plan; empty if it is lost. Like the next three, it needs them resolved.
   */
  List<Optional<CountedPlan>> listPlans() {
    return streamDigests().distinct().mapToObj(this::findPlan).toList();
  }

  /** Returns the plan in the newest total; empty if it is lost, or a restart has followed it. */
  Optional<CountedPlan> findLatestPlan() {
    return digests.length == 0 ? Optional.empty() : findPlan(digests[digests.length - 1]);
  }

  /** Returns whether a total may have the member's meter readings, which have no own slots. */
  boolean mayHaveReadings() {
    return listPlans().stream()
        .anyMatch(plan -> plan.map(CountedPlan::ownSlotCount).orElse(0) == 0);
  }

  /** Returns the changes to each plan that is not lost. */
  List<Step> listSteps() {
    List<Step> steps = new ArrayList<>();
    int[] previous = null;
    for (int index = 0; index < digests.length; index++) {
      int[] next = findPlan(digests[index]).map(CountedPlan::watts).orElse(null);
      if (next != null && isStep(index)) {
        steps.add(Step.create(previous, next));
      }
      previous = next;
    }
    return steps;
  }

  private Optional<CountedPlan> findPlan(long digest) {
    return plansByDigest.getOrDefault(digest, Optional.empty());
  }

  private LongStream streamDigests() {
    return Arrays.stream(digests).filter(SeenPlans::isPlan);
  }

  private static boolean isPlan(long digest) {
    return digest != RESTART && digest != REWIND;
  }
}
