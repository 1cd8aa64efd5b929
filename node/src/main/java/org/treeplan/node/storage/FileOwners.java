package org.treeplan.node.storage;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.nio.file.attribute.UserPrincipal;
import java.util.Set;
import java.util.stream.Stream;

/** Keeps the files that an administrator's command writes accessible to the service's user. */
public final class FileOwners {
  private static final String ROOT = "root";

  private FileOwners() {}

  /**
   * If this process runs as root, gives the trees {@code entryNames} in {@code dataDirectory} to
   * the service's user: the owner of that directory, or if that is root, of {@code
   * configDirectory}. The directory itself follows if it has no other entries.
   */
  public static void transferFromRoot(
      Path dataDirectory, Set<String> entryNames, Path configDirectory) throws IOException {
    if (!isRoot() || !Files.isDirectory(dataDirectory)) {
      return;
    }
    UserPrincipal owner = Files.getOwner(dataDirectory);
    if (owner.getName().equals(ROOT)) {
      owner = Files.getOwner(configDirectory);
    }
    boolean hasOtherEntries = false;
    try (var entries = Files.newDirectoryStream(dataDirectory)) {
      for (Path entry : entries) {
        if (entryNames.contains(String.valueOf(entry.getFileName()))) {
          setOwnerRecursively(entry, owner);
        } else {
          hasOtherEntries = true;
        }
      }
    }
    if (!hasOtherEntries) {
      Files.setOwner(dataDirectory, owner);
    }
  }

  /**
   * If this process runs as root, creates the missing parents of {@code directory} with mode 0755,
   * as systemd does, whatever the umask.
   */
  public static void createTraversableParents(Path directory) throws IOException {
    Path parent = directory.toAbsolutePath().normalize().getParent();
    if (isRoot() && parent != null && Files.notExists(parent)) {
      createTraversableParents(parent);
      DurableFiles.createDirectories(parent);
      Files.setPosixFilePermissions(parent, PosixFilePermissions.fromString("rwxr-xr-x"));
    }
  }

  private static boolean isRoot() {
    return ROOT.equals(System.getProperty("user.name"));
  }

  private static void setOwnerRecursively(Path root, UserPrincipal owner) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path path : paths.toList()) {
        getView(path).setOwner(owner);
      }
    }
  }

  /** Gives {@code replacement} the owner, group and permissions of {@code file}, if that exists. */
  static void copyOwnership(Path file, Path replacement) throws IOException {
    if (!file.getFileSystem().supportedFileAttributeViews().contains("posix")
        || Files.notExists(file)) {
      return;
    }
    PosixFileAttributes attributes = Files.readAttributes(file, PosixFileAttributes.class);
    PosixFileAttributeView view = getView(replacement);
    view.setOwner(attributes.owner());
    try {
      view.setGroup(attributes.group());
    } catch (FileSystemException e) {
      return; // The owner is not a member of the group, so only the owner gets access.
    }
    view.setPermissions(attributes.permissions());
  }

  private static PosixFileAttributeView getView(Path path) {
    return Files.getFileAttributeView(
        path, PosixFileAttributeView.class, LinkOption.NOFOLLOW_LINKS);
  }
}
