package org.treeplan.migration.frozen.host;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import org.bouncycastle.crypto.macs.SipHash;
import org.bouncycastle.crypto.params.KeyParameter;
import org.bouncycastle.util.Pack;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.migration.frozen.run.Amendment;
import org.treeplan.migration.frozen.run.Scope;
import org.treeplan.migration.frozen.run.Token;

/**
 * One agent's keys for its own tokens, plan set digest and backup in one run. An amendment has its
 * own token key, and the digest and backup keys of its first ancestor. Not thread-safe.
 */
final class SelectionKey {
  /** The secret bits of one iteration: the pad of its token and the seed of its decision. */
  record Randomness(int pad, long seed) {}

  private static final int SIPHASH_KEY_BYTES = 16;
  private static final int GCM_NONCE_BYTES = 12;
  private static final int GCM_TAG_BITS = 128;
  private static final int ESTIMATE_FLAG = PlanSet.MAX_PLAN_COUNT;
  private static final int ORIGIN_FLAG = 2 * ESTIMATE_FLAG;

  private final AgentIdentity identity;
  private final long firstRun;
  private final List<Amendment.Ancestor> ancestors;
  private final byte[] tokenKey;

  SelectionKey(AgentIdentity identity, long run, List<Amendment.Ancestor> ancestors) {
    this.identity = identity;
    this.ancestors = ancestors;
    firstRun = ancestors.isEmpty() ? run : ancestors.get(0).run();
    tokenKey = deriveTokenKey(run);
  }

  private byte[] deriveTokenKey(long encryptingRun) {
    return Arrays.copyOf(identity.deriveKey("token", encryptingRun), SIPHASH_KEY_BYTES);
  }

  /** Splits 64 bits of SipHash-2-4, a pseudorandom function that needs no key schedule. */
  private static Randomness deriveRandomness(byte[] tokenKey, long iteration) {
    SipHash function = new SipHash();
    function.init(new KeyParameter(tokenKey));
    function.update(Pack.longToLittleEndian(iteration), 0, Long.BYTES);
    long bits = function.doFinal();
    return new Randomness((int) bits & 0xFF, bits >>> Byte.SIZE);
  }

  /** Returns the index of the candidate of {@code plans} that {@code token} names. */
  int decryptPlanIndex(Token token, PlanSet plans) {
    if (token.iteration() == 0) {
      return plans.getDefaultIndex();
    }
    return Byte.toUnsignedInt(token.ciphertext())
        ^ deriveRandomness(getTokenKey(token), token.iteration()).pad();
  }

  private byte[] getTokenKey(Token token) {
    for (Amendment.Ancestor ancestor : ancestors) {
      if (Scope.getEpoch(token.iteration()) <= ancestor.lastEpoch()) {
        return deriveTokenKey(ancestor.run());
      }
    }
    return tokenKey;
  }

  PlanDigests getDigests() {
    return new PlanDigests(identity, firstRun);
  }

  /** The result is unresolved if another secret has encrypted {@code backup}. */
  Selection decryptBackup(byte[] backup, int slotCount) {
    return applyBackupCipher(
            Cipher.DECRYPT_MODE,
            Arrays.copyOf(backup, GCM_NONCE_BYTES),
            Arrays.copyOfRange(backup, GCM_NONCE_BYTES, backup.length))
        .map(plaintext -> decodeBackup(ByteBuffer.wrap(plaintext), slotCount))
        .orElseGet(() -> Selection.createUnresolved(identity.getNumber()));
  }

  private Selection decodeBackup(ByteBuffer plaintext, int slotCount) {
    int extensionCount = plaintext.getShort();
    int flaggedIndex = plaintext.getShort();
    boolean isEstimate = (flaggedIndex & ESTIMATE_FLAG) != 0;
    Optional<Selection.Origin> origin =
        (flaggedIndex & ORIGIN_FLAG) == 0 ? Optional.empty() : Optional.of(decodeOrigin(plaintext));
    int[] watts = new int[plaintext.remaining() / Integer.BYTES];
    plaintext.asIntBuffer().get(watts);
    int countedStart = isEstimate ? watts.length - slotCount : 0;
    return new Selection(
        identity.getNumber(),
        isEstimate ? Selection.Kind.ESTIMATE : Selection.Kind.PLAN,
        flaggedIndex & ~(ESTIMATE_FLAG | ORIGIN_FLAG),
        Arrays.copyOf(watts, (isEstimate ? countedStart : watts.length) - extensionCount),
        Optional.empty(),
        Arrays.copyOfRange(watts, countedStart, countedStart + slotCount),
        origin);
  }

  private static Selection.Origin decodeOrigin(ByteBuffer plaintext) {
    long submissionDigest = plaintext.getLong();
    int[] frozenWatts = new int[plaintext.getInt()];
    Arrays.setAll(frozenWatts, slot -> plaintext.getInt());
    return new Selection.Origin(submissionDigest, frozenWatts);
  }

  private Optional<byte[]> applyBackupCipher(int mode, byte[] nonce, byte[] input) {
    try {
      Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
      cipher.init(
          mode,
          Keys.toAesKey(identity.deriveKey("backup", firstRun)),
          new GCMParameterSpec(GCM_TAG_BITS, nonce));
      return Optional.of(cipher.doFinal(input));
    } catch (AEADBadTagException e) {
      return Optional.empty();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(
          "AES-GCM failed on the backup of agent " + identity.getNumber(), e);
    }
  }
}
