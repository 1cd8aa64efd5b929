package org.treeplan.protocol.member;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.core.plan.PlanSet;

class PlanDigestsTest {
  private static final int PLAN_COUNT = 16;

  private final SplittableRandom random = new SplittableRandom(1);
  private final PlanDigests digests =
      new PlanDigests(
          new AgentIdentity(0, new byte[AgentIdentity.SECRET_BYTES], 1, 10_000, true), 1);
  private final List<PlanSet> versions =
      IntStream.range(0, 100).mapToObj(unused -> createPlans()).toList();

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, PlanChain.MAX_LENGTH})
  void findsAChainOnlyAmongVersionsThatHaveAllItsElements(int length) {
    for (int trial = 0; trial < 50; trial++) {
      PlanSet oldest = drawVersion();
      PlanChain chain = PlanChain.of(oldest);
      while (chain.getLength() < length) {
        chain =
            new PlanChain(
                drawVersion(),
                Optional.of(chain),
                random.nextInt(PlanChain.SAME_REFERENCE, PLAN_COUNT));
      }
      long digest = digests.computeDigest(chain);

      assertThat(digests.findChain(versions, digest)).contains(chain);
      assertThat(
              digests.findChain(
                  versions.stream().filter(plans -> !plans.equals(oldest)).toList(), digest))
          .isEmpty();
    }
  }

  private PlanSet drawVersion() {
    return versions.get(random.nextInt(versions.size()));
  }

  private PlanSet createPlans() {
    return new PlanSet(
        IntStream.range(0, PLAN_COUNT)
            .mapToObj(unused -> random.ints(4, 0, 1000).toArray())
            .toArray(int[][]::new),
        new long[PLAN_COUNT],
        0);
  }
}
