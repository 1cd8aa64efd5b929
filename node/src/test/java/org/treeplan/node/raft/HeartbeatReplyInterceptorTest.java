package org.treeplan.node.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.treeplan.node.raft.HeartbeatReplyInterceptor.IDLE_NANOS;

import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.junit.jupiter.api.Test;

class HeartbeatReplyInterceptorTest {
  private static final AppendEntriesReplyProto REPORT =
      createReply(AppendResult.INCONSISTENCY, true);
  private static final AppendEntriesReplyProto NO_ACKNOWLEDGMENT =
      createReply(AppendResult.SUCCESS, true).toBuilder().setMatchIndex(-1).build();

  private final HeartbeatReplyInterceptor.ReplyFilter filter =
      new HeartbeatReplyInterceptor.ReplyFilter();

  @Test
  void idleLeaderGetsOneReportPerIdlePeriod() {
    assertThat(filter.filterReply(REPORT, 0)).isEqualTo(NO_ACKNOWLEDGMENT);
    assertThat(filter.filterReply(REPORT, IDLE_NANOS - 1)).isEqualTo(NO_ACKNOWLEDGMENT);
    assertThat(filter.filterReply(REPORT, IDLE_NANOS)).isEqualTo(REPORT);
    assertThat(filter.filterReply(REPORT, IDLE_NANOS + 1)).isEqualTo(NO_ACKNOWLEDGMENT);
  }

  @Test
  void heartbeatDuringABatchRestartsTheIdlePeriod() {
    filter.filterReply(REPORT, 0);
    filter.filterReply(NO_ACKNOWLEDGMENT, 1);
    assertThat(filter.filterReply(REPORT, IDLE_NANOS)).isEqualTo(NO_ACKNOWLEDGMENT);
  }

  @Test
  void rejectedBatchesAndTermsAreReportedAtOnce() {
    var rejectedBatch = createReply(AppendResult.INCONSISTENCY, false);
    var rejectedTerm = createReply(AppendResult.NOT_LEADER, true);
    assertThat(filter.filterReply(rejectedBatch, 0)).isEqualTo(rejectedBatch);
    assertThat(filter.filterReply(rejectedTerm, 0)).isEqualTo(rejectedTerm);
  }

  private static AppendEntriesReplyProto createReply(AppendResult result, boolean isHeartbeat) {
    return AppendEntriesReplyProto.newBuilder()
        .setResult(result)
        .setIsHearbeat(isHeartbeat)
        .build();
  }
}
