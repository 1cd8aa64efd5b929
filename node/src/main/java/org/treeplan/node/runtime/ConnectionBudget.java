package org.treeplan.node.runtime;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Bounds the memory that a port's connections hold. Beyond the capacity it evicts the least
 * recently active connection of the IP address that holds the most, so a client that fills the
 * budget displaces only itself. Thread-safe.
 */
public final class ConnectionBudget {
  /** An estimate of the TLS state and the buffers of one connection. */
  public static final int CONNECTION_BYTES = 64 << 10;

  private final long capacityBytes;
  private final int maxConnections;
  private final long graceNanos;
  private final int displacementFactor;

  /** In the order of their last activity. */
  private final Set<Lease> leases = new LinkedHashSet<>();

  private final Map<InetAddress, Long> bytesByAddress = new HashMap<>();
  private long usedBytes;

  /**
   * Creates an empty budget.
   *
   * @param gracePeriod for this long after its last activity, a connection is evicted only in favor
   *     of an address that holds less
   */
  public ConnectionBudget(long capacityBytes, int maxConnections, Duration gracePeriod) {
    this(capacityBytes, maxConnections, gracePeriod, 1);
  }

  /**
   * During {@code gracePeriod}, the victim's address must hold over {@code displacementFactor}
   * times as much.
   */
  public ConnectionBudget(
      long capacityBytes, int maxConnections, Duration gracePeriod, int displacementFactor) {
    this.displacementFactor = displacementFactor;
    this.capacityBytes = capacityBytes;
    this.maxConnections = maxConnections;
    graceNanos = gracePeriod.toNanos();
  }

  /** Adds a connection. {@code closer} runs when it is evicted, possibly within this call. */
  public Lease admitConnection(SocketAddress remoteAddress, Runnable closer) {
    Lease lease = new Lease(((InetSocketAddress) remoteAddress).getAddress(), closer);
    synchronized (this) {
      leases.add(lease);
    }
    lease.setBufferedBytes(0);
    return lease;
  }

  private Lease selectVictim(Lease requester) {
    long now = System.nanoTime();
    long requesterBytes = bytesByAddress.getOrDefault(requester.address, 0L);
    Lease victim = requester;
    long victimBytes = requesterBytes - 1;
    for (Lease lease : leases) {
      long addressBytes = bytesByAddress.getOrDefault(lease.address, 0L);
      if (!lease.isPinned
          && !lease.equals(requester)
          && addressBytes > victimBytes
          && (addressBytes > displacementFactor * requesterBytes
              || now - lease.activityNanos >= graceNanos)) {
        victim = lease;
        victimBytes = addressBytes;
      }
    }
    return victim;
  }

  /** One connection's share of the budget. */
  public final class Lease {
    private final InetAddress address;
    private final Runnable closer;
    private long chargedBytes;
    private long activityNanos = System.nanoTime();
    private boolean isPinned;

    private Lease(InetAddress address, Runnable closer) {
      this.address = address;
      this.closer = closer;
    }

    /** Charges the connection for {@code byteCount} buffered bytes, and evicts any excess. */
    public void setBufferedBytes(long byteCount) {
      List<Lease> victims = new ArrayList<>();
      synchronized (ConnectionBudget.this) {
        if (isReleased()) {
          return;
        }
        setCharge(CONNECTION_BYTES + byteCount);
        while (!isReleased() && (usedBytes > capacityBytes || leases.size() > maxConnections)) {
          Lease victim = selectVictim(this);
          victim.release();
          victims.add(victim);
        }
      }
      victims.forEach(victim -> victim.closer.run());
    }

    /** Records activity. A pinned connection is never evicted in favor of another. */
    public void setPinned(boolean isPinned) {
      synchronized (ConnectionBudget.this) {
        this.isPinned = isPinned;
        activityNanos = System.nanoTime();
        if (leases.remove(this)) {
          leases.add(this);
        }
      }
    }

    public boolean isReleased() {
      synchronized (ConnectionBudget.this) {
        return !leases.contains(this);
      }
    }

    /** Returns the connection's share to the budget. Idempotent. */
    public void release() {
      synchronized (ConnectionBudget.this) {
        leases.remove(this);
        setCharge(0);
      }
    }

    private void setCharge(long byteCount) {
      usedBytes += byteCount - chargedBytes;
      bytesByAddress.merge(address, byteCount - chargedBytes, Long::sum);
      bytesByAddress.remove(address, 0L);
      chargedBytes = byteCount;
    }
  }
}
