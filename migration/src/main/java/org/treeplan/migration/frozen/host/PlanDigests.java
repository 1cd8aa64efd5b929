package org.treeplan.migration.frozen.host;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.migration.frozen.run.RunRequest;
import org.treeplan.migration.frozen.run.SplitMix;

/**
 * The keyed digests by which an agent's tokens in {@code firstRun} and its amendments name a {@link
 * PlanChain}. Nothing else records a chain, so the agent searches its stored versions for it. Each
 * element of a chain replaces all bits that the earlier elements have not fixed, and fixes {@link
 * #PREFIX_BITS} more, which prune that search.
 */
record PlanDigests(AgentIdentity identity, long firstRun) {
  private static final int PREFIX_BITS = 10;

  /** Two words of the HMAC of {@code plans}. {@code secret} never leaves the agent. */
  private record HashedPlans(PlanSet plans, long digest, long secret) {}

  long computeDigest(PlanSet plans) {
    return hashPlans(plans).digest();
  }

  /** Returns the digest that names only the delivery day of the plan set with {@code digest}. */
  static long toDayDigest(long digest) {
    return digest ^ 1;
  }

  /** Returns a chain of {@code versions}, or the delivery day of one in {@code request}. */
  Optional<PlanChain> findChain(List<PlanSet> versions, long digest, RunRequest request) {
    return findChain(versions, digest)
        .or(
            () ->
                versions.stream()
                    .filter(plans -> toDayDigest(computeDigest(plans)) == digest)
                    .findFirst()
                    .map(plans -> PlanChain.of(new HorizonPlans(plans, request).cropToDay())));
  }

  Optional<PlanChain> findChain(List<PlanSet> versions, long digest) {
    List<HashedPlans> oldestFirst = new ArrayList<>();
    for (PlanSet plans : versions) {
      HashedPlans hashed = hashPlans(plans);
      if (hashed.digest() == digest) {
        return Optional.of(PlanChain.of(plans));
      }
      oldestFirst.add(0, hashed);
    }
    for (int length = 2; length <= PlanChain.MAX_LENGTH; length++) {
      ChainSearch search = new ChainSearch(oldestFirst, digest, length);
      for (HashedPlans first : oldestFirst) {
        Optional<PlanChain> chain = search.findRest(first, SplitMix.mix(first.secret(), length), 1);
        if (chain.isPresent()) {
          return chain;
        }
      }
    }
    return Optional.empty();
  }

  private record ChainSearch(List<HashedPlans> versions, long expectedDigest, int length) {
    /** {@code digest} is that of the first {@code count} elements, which end with {@code last}. */
    Optional<PlanChain> findRest(HashedPlans last, long digest, int count) {
      if (((digest ^ expectedDigest) & (count == length ? -1L : getPrefixMask(count))) != 0) {
        return Optional.empty();
      } else if (count == length) {
        return Optional.of(PlanChain.of(last.plans()));
      }
      for (HashedPlans parent : versions) {
        for (int index = PlanChain.SAME_REFERENCE; index < parent.plans().getPlanCount(); index++) {
          Optional<PlanChain> rest =
              findRest(parent, addParent(digest, count, parent, index), count + 1);
          if (rest.isPresent()) {
            return Optional.of(new PlanChain(last.plans(), rest, index));
          }
        }
      }
      return Optional.empty();
    }
  }

  private static long addParent(long digest, int count, HashedPlans parent, int index) {
    long mask = getPrefixMask(count);
    return (digest & mask) | (SplitMix.mix(digest + parent.secret(), index) & ~mask);
  }

  private static long getPrefixMask(int count) {
    return -1L << (Long.SIZE - count * PREFIX_BITS);
  }

  private HashedPlans hashPlans(PlanSet plans) {
    ByteBuffer content =
        ByteBuffer.allocate(
            2 * Integer.BYTES
                + plans.getPlanCount() * (Long.BYTES + plans.getSlotCount() * Integer.BYTES));
    content.putInt(plans.getPlanCount()).putInt(plans.getDefaultIndex());
    for (int plan = 0; plan < plans.getPlanCount(); plan++) {
      content.putLong(plans.getLocalCost(plan));
      content.asIntBuffer().put(plans.getWatts(plan));
      content.position(content.position() + plans.getSlotCount() * Integer.BYTES);
    }
    ByteBuffer hmac =
        ByteBuffer.wrap(Keys.computeHmac(identity.deriveKey("digest", firstRun), content.array()));
    return new HashedPlans(plans, hmac.getLong(), hmac.getLong());
  }
}
