package org.treeplan.testkit.privacy;

import static org.treeplan.testkit.simulation.Violation.Invariant.PRIVATE;
import static org.treeplan.testkit.simulation.Violation.require;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.treeplan.protocol.message.Command;

/**
 * Checks that no two uploads of backups share a nonce, and that those of one run, or of none, have
 * one length. Simulated homes have no setpoints, whose length would vary.
 */
final class BackupChecker {
  private static final int NONCE_BYTES = 12;

  private final Map<ByteBuffer, ByteBuffer> backupsByNonce = new HashMap<>();
  private final Map<Long, Integer> lengthsByRun = new HashMap<>();

  void checkUpload(Command.StoreBackups upload) {
    for (Command.Backup backup : upload.backups()) {
      byte[] bytes = backup.ciphertext();
      require(
          lengthsByRun.computeIfAbsent(upload.run(), unused -> bytes.length) == bytes.length,
          PRIVATE,
          () -> "the backup of agent " + backup.agent() + " differs from others in its length");
      ByteBuffer content = ByteBuffer.wrap(bytes);
      require(
          backupsByNonce
              .computeIfAbsent(ByteBuffer.wrap(bytes, 0, NONCE_BYTES), unused -> content)
              .equals(content),
          PRIVATE,
          () -> "agent " + backup.agent() + " encrypts two backups with one nonce");
    }
  }
}
