package org.treeplan.protocol.coordinator;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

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

  /** Holders check every member, so two faulty holders of one cohort may well accuse the same. */
  private static final int CONFIRMING_HOLDER_COUNT = 3;

  private final Map<Integer, Integer> accusersByAccused = new HashMap<>();
  private final Map<Integer, Set<Integer>> disputingHoldersByMember = new HashMap<>();

  /** Records an accusation, and returns whether it confirms that of another agent. */
  boolean recordAccusation(int accuser, int accused) {
    Integer earlier = accusersByAccused.putIfAbsent(accused, accuser);
    return earlier != null && earlier != accuser && accusersByAccused.remove(accused, earlier);
  }

  MaskVerdict recordMaskDispute(int member, int holder) {
    Set<Integer> holders =
        disputingHoldersByMember.computeIfAbsent(member, unused -> new HashSet<>());
    if (holders.add(holder) && holders.size() == 1) {
      return MaskVerdict.UNDECIDED;
    }
    return holders.size() < CONFIRMING_HOLDER_COUNT
        ? MaskVerdict.NEEDS_OTHER_HOLDER
        : MaskVerdict.MEMBER_IS_FAULTY;
  }

  /** Discards the evidence that {@code faultyAgent} has given. */
  void discardEvidence(int faultyAgent) {
    accusersByAccused.values().removeIf(accuser -> accuser == faultyAgent);
    disputingHoldersByMember.values().forEach(holders -> holders.remove(faultyAgent));
  }

  /** Returns whether {@code agent} has made an accusation that nobody has confirmed. */
  boolean isAccuser(int agent) {
    return accusersByAccused.containsValue(agent);
  }
}
