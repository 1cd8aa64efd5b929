package org.treeplan.node.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.node.runtime.ConnectionBudget.CONNECTION_BYTES;

import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConnectionBudgetTest {
  private final List<String> evicted = new ArrayList<>();
  private ConnectionBudget budget = new ConnectionBudget(3L * CONNECTION_BYTES, 9, Duration.ZERO);

  @Test
  void evictsTheLeastRecentlyActiveConnectionOfTheLargestAddress() {
    admitConnection(1, "other");
    var active = admitConnection(2, "active");
    admitConnection(2, "idle");
    active.setPinned(false);
    admitConnection(3, "new");
    assertThat(evicted).containsExactly("idle");
  }

  @Test
  void evictsAGrowingConnectionInsteadOfSmallerAddresses() {
    admitConnection(1, "other");
    admitConnection(2, "upload").setBufferedBytes(CONNECTION_BYTES + 1);
    admitConnection(3, "new").setBufferedBytes(CONNECTION_BYTES);
    assertThat(evicted).containsExactly("upload");
  }

  @Test
  void refusesAConnectionWhenAllOthersArePinned() {
    for (int i = 0; i < 3; i++) {
      admitConnection(1, "pinned").setPinned(true);
    }
    assertThat(admitConnection(2, "new").isReleased()).isTrue();
    assertThat(evicted).containsExactly("new");
  }

  @Test
  void evictsWithinTheGracePeriodOnlyForASmallerAddress() {
    budget = new ConnectionBudget(Long.MAX_VALUE, 2, Duration.ofHours(1));
    admitConnection(1, "first");
    admitConnection(1, "second");
    admitConnection(1, "third");
    admitConnection(2, "other");
    assertThat(evicted).containsExactly("third", "first");
  }

  private ConnectionBudget.Lease admitConnection(int host, String name) {
    var address =
        new InetSocketAddress(NetUtil.createInetAddressFromIpAddressString("127.0.0." + host), 1);
    return budget.admitConnection(address, () -> evicted.add(name));
  }
}
