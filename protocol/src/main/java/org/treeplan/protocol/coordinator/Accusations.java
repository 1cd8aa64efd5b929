package org.treeplan.protocol.coordinator;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Disagreements between two agents about a sealed message or a mask. Either may be the faulty
 * device. So an accuser gives up its roles, and the accused is faulty once other agents agree.
 */
final class Accusations {
  /** What follows from a holder's disagreement with a member. */
  enum MaskVerdict {
    /** A faulty holder will soon disagree with another member. */
    UNDECIDED,
    NEEDS_OTHER_HOLDER,
    MEMBER_IS_FAULTY
  }

  /** Two faulty holders or collectors of one cohort may well accuse the same agent. */
  private static final int CONFIRMING_ACCUSER_COUNT = 3;

  private final Map<Integer, Set<Integer>> accusersByAccused = new HashMap<>();
  private final Map<Integer, Set<Integer>> disputingHoldersByMember = new HashMap<>();

  private final Set<Integer> implausibleAccusers = new HashSet<>();

  /**
   * Returns whether an accusation is evidence. It is none if the accuser has used the input anyway,
   * names an agent that has sent it nothing, or fails on the input of many agents alike.
   */
  boolean checkEvidence(
      int accuser, Set<Integer> senders, Set<Integer> accused, boolean hasDroppedInput) {
    boolean failsOnAll = accused.equals(senders) && senders.size() >= CONFIRMING_ACCUSER_COUNT;
    boolean isEvidence = hasDroppedInput && senders.containsAll(accused) && !failsOnAll;
    if (!isEvidence) {
      implausibleAccusers.add(accuser);
    }
    return isEvidence;
  }

  /** Records an accusation, and returns whether it confirms those of two other agents. */
  boolean recordAccusation(int accuser, int accused) {
    Set<Integer> accusers = accusersByAccused.computeIfAbsent(accused, unused -> new HashSet<>());
    accusers.add(accuser);
    return accusers.size() >= CONFIRMING_ACCUSER_COUNT
        && accusersByAccused.remove(accused, accusers);
  }

  MaskVerdict recordMaskDispute(int member, int holder) {
    Set<Integer> holders =
        disputingHoldersByMember.computeIfAbsent(member, unused -> new HashSet<>());
    if (holders.add(holder) && holders.size() == 1) {
      return MaskVerdict.UNDECIDED;
    }
    return holders.size() < CONFIRMING_ACCUSER_COUNT
        ? MaskVerdict.NEEDS_OTHER_HOLDER
        : MaskVerdict.MEMBER_IS_FAULTY;
  }

  /** Discards the evidence that {@code faultyAgent} has given. */
  void discardEvidence(int faultyAgent) {
    accusersByAccused.values().forEach(accusers -> accusers.remove(faultyAgent));
    disputingHoldersByMember.values().forEach(holders -> holders.remove(faultyAgent));
  }

  /** Returns the agents that {@code accuser} has accused, and that nobody has confirmed. */
  Set<Integer> findAccused(int accuser) {
    return accusersByAccused.entrySet().stream()
        .filter(entry -> entry.getValue().contains(accuser))
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  /**
   * A new root loses the uncommitted search, so a root outlasts one unconfirmed accusation. Other
   * agents meanwhile receive the output of the accused.
   */
  boolean permitsRoot(int root) {
    return !implausibleAccusers.contains(root) && findAccused(root).size() <= 1;
  }

  /** Returns whether {@code agent} has made an accusation that nobody has confirmed. */
  boolean isAccuser(int agent) {
    return implausibleAccusers.contains(agent)
        || (!accusersByAccused.isEmpty() && !findAccused(agent).isEmpty());
  }
}
