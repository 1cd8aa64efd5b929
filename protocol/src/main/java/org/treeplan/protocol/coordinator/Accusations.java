package org.treeplan.protocol.coordinator;

import java.util.HashMap;
import java.util.Map;

/**
 * Disagreements between two agents about a sealed message or a mask. Either may be the faulty
 * device. So an accuser gives up its roles, and the accused is faulty once another agent agrees.
 */
final class Accusations {
  private final Map<Integer, Integer> accusersByAccused = new HashMap<>();

  /** Records an accusation, and returns whether it confirms that of another agent. */
  boolean recordAccusation(int accuser, int accused) {
    Integer earlier = accusersByAccused.putIfAbsent(accused, accuser);
    return earlier != null && earlier != accuser && accusersByAccused.remove(accused, earlier);
  }

  /** Returns whether {@code agent} has made an accusation that nobody has confirmed. */
  boolean isAccuser(int agent) {
    return accusersByAccused.containsValue(agent);
  }
}
