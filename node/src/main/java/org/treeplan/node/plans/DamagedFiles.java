package org.treeplan.node.plans;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The {@link MessageFile}s of a store that failed their check in this process. Thread-safe. */
final class DamagedFiles {
  private final Set<Path> files = ConcurrentHashMap.newKeySet();

  void addFile(Path file) {
    files.add(file);
  }

  void removeFile(Path file) {
    files.remove(file);
  }

  /** Omits the files that have been deleted. */
  int countFiles() {
    files.removeIf(Files::notExists);
    return files.size();
  }
}
