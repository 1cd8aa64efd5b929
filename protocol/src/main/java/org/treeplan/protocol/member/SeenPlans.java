package org.treeplan.protocol.member;

import java.util.Arrays;
import java.util.Optional;
import java.util.stream.LongStream;
import org.treeplan.protocol.message.Poll;

/** The digests of a member's plans in the seen totals of its date. Not thread-safe. */
final class SeenPlans {
  private static final long[] NO_DIGESTS = {};

  private long historyId = Poll.INCOMPLETE_HISTORY;
  private int totalCount;
  private long[] digests = NO_DIGESTS;
  private long newestDigest;
  private int version;

  /** Adds the seen tokens of {@code row}, unless totals before them are missing. */
  void recordPoll(MemberPoll poll, int row, TokenKey key) {
    if (poll.poll().historyId() != historyId) {
      historyId = poll.poll().historyId();
      totalCount = 0;
      digests = NO_DIGESTS;
      version++;
    }
    int seenCount = poll.poll().seenCount();
    if (totalCount >= seenCount) {
      return;
    }
    if (historyId == Poll.INCOMPLETE_HISTORY) {
      totalCount = seenCount;
    } else if (poll.hasSeenTokensFrom(row, totalCount)) {
      int knownCount = digests.length;
      long[] added = poll.streamSeenTokens(row).mapToLong(key::decryptDigest).toArray();
      digests = LongStream.concat(streamDigests(), Arrays.stream(added)).distinct().toArray();
      newestDigest = added.length == 0 ? newestDigest : added[added.length - 1];
      totalCount = seenCount;
      version += digests.length - knownCount;
    }
  }

  int getTotalCount() {
    return totalCount;
  }

  /** Returns whether the digests are those of all totals that the operator has at {@code poll}. */
  boolean isComplete(Poll poll) {
    return historyId != Poll.INCOMPLETE_HISTORY && totalCount >= poll.seenCount();
  }

  /** Returns the digest of the last token that a seen total has added. */
  Optional<Long> findNewestDigest() {
    return Optional.of(newestDigest).filter(unused -> digests.length > 0);
  }

  LongStream streamDigests() {
    return Arrays.stream(digests);
  }

  /** Returns a non-negative number that changes whenever the digests do. */
  int getVersion() {
    return version;
  }
}
