package org.treeplan.node.raft;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.util.MD5FileUtil;

/**
 * Replaces {@link MD5FileUtil#computeMd5ForFile}, whose offset overflows at 2 GiB in Ratis 3.3.1.
 */
final class SnapshotDigest {
  private SnapshotDigest() {}

  static MD5Hash computeDigest(Path file) throws IOException {
    MessageDigest digest = MD5FileUtil.newMD5();
    try (InputStream input = Files.newInputStream(file);
        var output = new DigestOutputStream(OutputStream.nullOutputStream(), digest)) {
      input.transferTo(output);
    }
    return MD5Hash.newInstance(digest.digest());
  }
}
