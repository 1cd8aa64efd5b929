package org.treeplan.protocol.member;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.Optional;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import org.treeplan.core.calendar.DeliveryDay;
import org.treeplan.core.calendar.Horizon;
import org.treeplan.protocol.crypto.Keys;
import org.treeplan.protocol.run.RunRequest;
import org.treeplan.protocol.schema.Codec;

/**
 * Encrypts one agent's backups of one date with AES-GCM. The nonce is a keyed hash of the
 * plaintext, so even a host or a ledger with an old disk cannot cause its reuse.
 *
 * <pre>
 * | nonce (12) | encrypted: content length (4), BackupContent, zeros | tag (16) | epoch day (4) |
 * </pre>
 */
public record BackupCipher(AgentIdentity identity, RunRequest request) {
  private static final Codec<BackupContent> CODEC = Codec.of(BackupContent.class);
  private static final int NONCE_BYTES = 12;
  private static final int TAG_BITS = 128;
  private static final int MAX_HEADER_BYTES = 64;
  private static final int HOME_STATE_BLOCK_BYTES = 1024;

  /** Pads {@code content}, so that the size shows neither the plan's length nor its values. */
  public byte[] encryptContent(BackupContent content) {
    return encryptContent(identity, request.date(), computeMaxPlanSlotCount(), content);
  }

  /** Encrypts a backup without a counted plan, for the ISO {@code date}. */
  public static byte[] encryptHomeState(AgentIdentity identity, String date, byte[] homeState) {
    return encryptContent(identity, date, 0, new BackupContent(Optional.empty(), homeState));
  }

  private static byte[] encryptContent(
      AgentIdentity identity, String date, int planSlotCount, BackupContent content) {
    byte[] encoded = CODEC.encode(content);
    int blockCount = -Math.floorDiv(-content.homeState().length, HOME_STATE_BLOCK_BYTES);
    int paddedLength =
        MAX_HEADER_BYTES + Integer.BYTES * planSlotCount + HOME_STATE_BLOCK_BYTES * blockCount;
    byte[] plaintext =
        ByteBuffer.allocate(Integer.BYTES + Math.max(paddedLength, encoded.length))
            .putInt(encoded.length)
            .put(encoded)
            .array();
    byte[] nonceKey = identity.deriveDateKey("backup-nonce", date);
    byte[] nonce = Arrays.copyOf(Keys.computeHmac(nonceKey, plaintext), NONCE_BYTES);
    byte[] ciphertext =
        applyCipher(identity, date, Cipher.ENCRYPT_MODE, nonce, plaintext).orElseThrow();
    return ByteBuffer.allocate(NONCE_BYTES + ciphertext.length + Integer.BYTES)
        .put(nonce)
        .put(ciphertext)
        .putInt(Math.toIntExact(LocalDate.parse(date).toEpochDay()))
        .array();
  }

  /** Returns a value that identifies the content of {@code backup}. */
  public static byte[] readNonce(byte[] backup) {
    return Arrays.copyOf(backup, NONCE_BYTES);
  }

  /**
   * Returns the ISO date that {@code backup} names. Only its decryption shows that this is true.
   */
  public static Optional<String> readDate(byte[] backup) {
    return backup.length < NONCE_BYTES + TAG_BITS / Byte.SIZE + Integer.BYTES
        ? Optional.empty()
        : Optional.of(
            LocalDate.ofEpochDay(ByteBuffer.wrap(backup).getInt(backup.length - Integer.BYTES))
                .toString());
  }

  /** Returns empty if {@code backup} is damaged, or another key has encrypted it. */
  public Optional<BackupContent> decryptContent(byte[] backup) {
    return decryptContent(identity, request.date(), backup);
  }

  /** Like {@link #decryptContent(byte[])}, for the ISO {@code date}. */
  public static Optional<BackupContent> decryptContent(
      AgentIdentity identity, String date, byte[] backup) {
    if (readDate(backup).filter(date::equals).isEmpty()) {
      return Optional.empty();
    }
    return applyCipher(
            identity,
            date,
            Cipher.DECRYPT_MODE,
            readNonce(backup),
            Arrays.copyOfRange(backup, NONCE_BYTES, backup.length - Integer.BYTES))
        .map(
            plaintext -> {
              int end = Integer.BYTES + ByteBuffer.wrap(plaintext).getInt();
              return CODEC.decode(Arrays.copyOfRange(plaintext, Integer.BYTES, end));
            });
  }

  /** A plan with a calendar can go on until the end of the next day. */
  private int computeMaxPlanSlotCount() {
    if (request.lookahead().isEmpty()) {
      return request.getSlotCount();
    }
    DeliveryDay day = request.getHorizon().day();
    long nextDaySeconds = DeliveryDay.computeDaySeconds(day.date().plusDays(1), day.timeZone());
    return Horizon.ofSeconds(day, nextDaySeconds).getSlotCount();
  }

  private static Optional<byte[]> applyCipher(
      AgentIdentity identity, String date, int mode, byte[] nonce, byte[] input) {
    try {
      Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
      cipher.init(
          mode,
          Keys.toAesKey(identity.deriveDateKey("backup", date)),
          new GCMParameterSpec(TAG_BITS, nonce));
      return Optional.of(cipher.doFinal(input));
    } catch (AEADBadTagException e) {
      return Optional.empty();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(
          "AES-GCM failed on the backup of agent " + identity.getNumber(), e);
    }
  }
}
