package org.treeplan.node.raft;

import java.util.concurrent.TimeUnit;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** Where the ledger departs from Ratis's defaults. See journal/0021-ratis-log.md. */
final class RatisSettings {
  /** A follower detects a silent leader after one to two election timeouts. */
  static final long MIN_ELECTION_TIMEOUT_MILLIS = 500;

  static final long MAX_ELECTION_TIMEOUT_MILLIS = 800;
  static final int SEGMENT_BYTES = 8 << 20;

  private RatisSettings() {}

  static RaftProperties createProperties(RaftConfig config) {
    var properties = new RaftProperties();
    GrpcConfigKeys.Server.setHost(properties, config.bindHost());
    GrpcConfigKeys.Server.setPort(properties, config.getPort());
    GrpcConfigKeys.setMessageSizeMax(
        properties, SizeInBytes.valueOf(ReplicaProtocol.MAX_MESSAGE_BYTES));

    Rpc.setTimeoutMin(properties, toDuration(MIN_ELECTION_TIMEOUT_MILLIS));
    Rpc.setTimeoutMax(properties, toDuration(MAX_ELECTION_TIMEOUT_MILLIS));
    // Pre-vote keeps an early first election from disrupting a live leader.
    Rpc.setFirstElectionTimeoutMin(properties, toDuration(100));
    Rpc.setFirstElectionTimeoutMax(properties, toDuration(MIN_ELECTION_TIMEOUT_MILLIS));
    // By default a deposed leader is no candidate for 10 s, even if it has the only complete log.
    RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(
        properties, toDuration(MAX_ELECTION_TIMEOUT_MILLIS));
    // By default a process pause of 60 s closes the server.
    RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(3650, TimeUnit.DAYS));

    // A leader sends a follower no heartbeat while a batch waits behind another, and a batch that
    // has timed out no longer counts as outstanding. A full batch takes 60 s at 0.6 Mbit/s.
    GrpcConfigKeys.Server.setLeaderOutstandingAppendsMax(properties, 1);
    Rpc.setRequestTimeout(properties, toDuration(60_000));

    // One thread keeps the chunks of a command consecutive.
    RaftServerConfigKeys.ThreadPool.setClientCached(properties, false);
    RaftServerConfigKeys.ThreadPool.setClientSize(properties, 1);
    RaftServerConfigKeys.Write.setElementLimit(properties, 1 << 16);
    RaftServerConfigKeys.Write.setByteLimit(
        properties, SizeInBytes.valueOf(RatisLog.MAX_PENDING_BYTES));
    // Retries use new call ids, so cached replies would only occupy memory.
    RaftServerConfigKeys.RetryCache.setExpiryTime(properties, toDuration(1000));

    // With composition, a follower acknowledges a request without storing it if an earlier request
    // with the same first index, even from another term, is still being written.
    Log.setAppendEntriesComposeEnabled(properties, false);
    Log.setSegmentSizeMax(properties, SizeInBytes.valueOf(SEGMENT_BYTES));
    Log.setSegmentCacheNumMax(properties, 2);
    Log.Appender.setWaitTimeMin(properties, TimeDuration.ZERO);
    Log.Appender.setRetryPolicy(properties, "10ms,5, 200ms," + Integer.MAX_VALUE / 2);
    // The leader only notifies a lagging follower, whose SnapshotDownloader does the transfer.
    Log.Appender.setInstallSnapshotEnabled(properties, false);

    // An absent follower must not prevent purging; a briefly lagging one needs no snapshot.
    Log.setPurgeUptoSnapshotIndex(properties, true);
    Log.setPurgePreservationLogNum(properties, 256);
    Log.setPurgeGap(properties, 1);
    RaftServerConfigKeys.Snapshot.setRetentionFileNum(properties, 1);
    return properties;
  }

  private static TimeDuration toDuration(long millis) {
    return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
  }
}
