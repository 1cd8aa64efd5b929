package org.treeplan.protocol.tree;

import java.util.BitSet;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.protocol.crypto.MaskKeys;
import org.treeplan.protocol.message.AgentMessage;
import org.treeplan.protocol.message.IterationKind;
import org.treeplan.protocol.message.ReplyLayout;

/** Adds up masked replies of one cohort, and keeps each member's nonce and token. */
final class ReplySum {
  private final int firstOffset;
  private final long[] words;
  private final BitSet members = new BitSet();
  private final byte[] nonces;
  private final byte[] ciphertexts;
  private final long[] digests;
  private boolean cold;

  /** Creates an empty sum for the members at offsets [{@code firstOffset}, {@code endOffset}). */
  ReplySum(int slotCount, int firstOffset, int endOffset, IterationKind kind) {
    this.firstOffset = firstOffset;
    words = new long[ReplyLayout.getWidth(slotCount)];
    ciphertexts = new byte[endOffset - firstOffset];
    nonces = new byte[ciphertexts.length * MaskKeys.NONCE_BYTES];
    digests = new long[kind.isJoin() ? ciphertexts.length : 0];
  }

  void add(int offset, AgentMessage.MemberReply reply) {
    Aggregate.add(words, reply.words());
    addMember(offset, reply.nonce(), 0, reply.ciphertext(), reply.digest());
  }

  void add(AgentMessage.RelayReply reply) {
    AgentMessage.Batch batch = reply.batch();
    Aggregate.add(words, reply.words());
    cold |= batch.cold();
    for (int rank = 0, offset = -1; rank < batch.ciphertexts().length; rank++) {
      offset = batch.members().nextSetBit(offset + 1);
      addMember(
          offset,
          reply.nonces(),
          rank,
          batch.ciphertexts()[rank],
          digests.length > 0 ? batch.digests()[rank] : 0);
    }
  }

  void markCold() {
    cold = true;
  }

  long[] getWords() {
    return words;
  }

  BitSet getMembers() {
    return members;
  }

  /** Returns the members' nonces in offset order. */
  byte[] collectNonces() {
    byte[] collected = new byte[members.cardinality() * MaskKeys.NONCE_BYTES];
    for (int position = 0, offset = -1;
        position < collected.length;
        position += MaskKeys.NONCE_BYTES) {
      offset = members.nextSetBit(offset + 1);
      System.arraycopy(
          nonces,
          (offset - firstOffset) * MaskKeys.NONCE_BYTES,
          collected,
          position,
          MaskKeys.NONCE_BYTES);
    }
    return collected;
  }

  AgentMessage.Batch toBatch(int cohort, long latencyNanos) {
    byte[] collected = new byte[members.cardinality()];
    for (int rank = 0, offset = -1; rank < collected.length; rank++) {
      offset = members.nextSetBit(offset + 1);
      collected[rank] = ciphertexts[offset - firstOffset];
    }
    long[] collectedDigests =
        digests.length == 0
            ? digests
            : members.stream().mapToLong(offset -> digests[offset - firstOffset]).toArray();
    return new AgentMessage.Batch(cohort, members, collected, collectedDigests, cold, latencyNanos);
  }

  private void addMember(
      int offset, byte[] sourceNonces, int nonceIndex, byte ciphertext, long digest) {
    int row = offset - firstOffset;
    System.arraycopy(
        sourceNonces,
        nonceIndex * MaskKeys.NONCE_BYTES,
        nonces,
        row * MaskKeys.NONCE_BYTES,
        MaskKeys.NONCE_BYTES);
    ciphertexts[row] = ciphertext;
    if (digests.length > 0) {
      digests[row] = digest;
    }
    members.set(offset);
  }
}
