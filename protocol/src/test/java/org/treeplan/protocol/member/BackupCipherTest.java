package org.treeplan.protocol.member;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.protocol.member.TestPlans.BASE_WATTS;
import static org.treeplan.protocol.member.TestPlans.DAY;
import static org.treeplan.protocol.member.TestPlans.HORIZON;
import static org.treeplan.protocol.member.TestPlans.createIdentity;
import static org.treeplan.protocol.member.TestPlans.createLookaheadRequest;
import static org.treeplan.protocol.member.TestPlans.createWatts;

import java.util.Arrays;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.treeplan.core.plan.Freeze;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.run.RunRequest;

class BackupCipherTest {
  private static final RunRequest REQUEST = createLookaheadRequest(false);
  private static final BackupCipher CIPHER = new BackupCipher(createIdentity(1), REQUEST);

  @Test
  void onlyTheSameAgentReadsAnIntactBackup() {
    BackupContent content = createContent(48, 100);
    byte[] backup = CIPHER.encryptContent(content);

    assertThat(CIPHER.decryptContent(backup).orElseThrow())
        .usingRecursiveComparison()
        .isEqualTo(content);
    assertThat(new BackupCipher(createIdentity(2), REQUEST).decryptContent(backup)).isEmpty();
    assertThat(CIPHER.decryptContent(Arrays.copyOf(backup, 5))).isEmpty();
    backup[20] ^= 1;
    assertThat(CIPHER.decryptContent(backup)).isEmpty();
  }

  @Test
  void theSizeShowsNeitherThePlansLengthNorTheExactSizeOfTheHomeState() {
    assertThat(CIPHER.encryptContent(createContent(HORIZON, 1)))
        .hasSameSizeAs(CIPHER.encryptContent(createContent(48, 1024)));
  }

  private static BackupContent createContent(int slotCount, int stateByteCount) {
    var counted =
        new CountedPlan(
            createWatts(HORIZON, BASE_WATTS, 3),
            PlanSet.MAX_LOCAL_COST,
            true,
            HORIZON,
            new Freeze(2, DAY));
    return new BackupContent(
        Optional.of(new ResolvedPlan(counted, 255, createWatts(slotCount - HORIZON, BASE_WATTS))),
        new byte[stateByteCount]);
  }
}
