package org.treeplan.node.raft;

import java.io.BufferedInputStream;
import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.util.MD5FileUtil;
import org.treeplan.node.raft.ReplicaProtocol.History;
import org.treeplan.node.raft.ReplicaProtocol.LogCondition;
import org.treeplan.node.raft.ReplicaProtocol.LogPosition;
import org.treeplan.node.raft.ReplicaProtocol.LogSummary;
import org.treeplan.node.raft.ReplicaProtocol.VoterChange;
import org.treeplan.node.storage.DurableFiles;

/**
 * A directory in the layout of a Ratis group.
 *
 * <pre>
 * current/raft-meta       term and vote
 * current/raft-meta.conf  Ratis's copy of a configuration entry, rewritten at each start
 * current/history         the format or restore that the log continues
 * current/log_*           segments
 * sm/snapshot.TERM_INDEX  state machine snapshot, with its digest in a .md5 file
 * </pre>
 */
record LogDirectory(Path root) {
  private static final Pattern TERM_LINE = Pattern.compile("(?m)^term=(\\d{1,18})$");
  private static final Pattern DATA_FILE =
      Pattern.compile(
          "current/history|current/"
              + SegmentFile.NAME
              + "|sm/"
              + SimpleStateMachineStorage.SNAPSHOT_REGEX
              + "(\\.md5)?");

  Path getSegmentDirectory() {
    return root.resolve("current");
  }

  /** Syncs the content and length of every segment. Only Ratis's log thread may call this. */
  void syncSegments() throws IOException {
    try (var segments = Files.newDirectoryStream(getSegmentDirectory(), "log_*")) {
      for (Path segment : segments) {
        DurableFiles.syncFile(segment);
      }
    }
  }

  Path getSnapshotDirectory() {
    return root.resolve("sm");
  }

  /** Deletes any content and creates the subdirectories. */
  void createEmpty() throws IOException {
    DurableFiles.deleteRecursively(root);
    syncDirectories();
  }

  /** Returns the sorted relative paths of the history, segments, snapshots and digests. */
  List<String> listDataFiles() {
    return Stream.of(getSegmentDirectory().toFile(), getSnapshotDirectory().toFile())
        .flatMap(
            directory ->
                Stream.ofNullable(directory.list())
                    .flatMap(Arrays::stream)
                    .map(name -> directory.getName() + "/" + name))
        .filter(DATA_FILE.asMatchPredicate())
        .sorted()
        .toList();
  }

  /** Resolves a relative path that came from another replica or from a backup. */
  Path resolveDataFile(String name) throws IOException {
    if (!DATA_FILE.matcher(name).matches()) {
      throw new IOException("'" + name + "' is not the name of a log segment or snapshot");
    }
    return root.resolve(name);
  }

  HistoryFile getHistoryFile() {
    return new HistoryFile(getSegmentDirectory().resolve("history"));
  }

  /** Returns the stored term, unless the file is missing or malformed. */
  OptionalLong readTerm() throws IOException {
    if (!Files.exists(getMetadataFile())) {
      return OptionalLong.empty();
    }
    Matcher matcher =
        TERM_LINE.matcher(Files.readString(getMetadataFile(), StandardCharsets.ISO_8859_1));
    return matcher.find()
        ? OptionalLong.of(Long.parseLong(matcher.group(1)))
        : OptionalLong.empty();
  }

  void writeTerm(long term, RaftPeerId votedFor) throws IOException {
    DurableFiles.writeAtomically(
        getMetadataFile(),
        ("term=" + term + "\nvotedFor=" + votedFor + "\n").getBytes(StandardCharsets.UTF_8));
  }

  /** Gives Ratis the configuration of the snapshot; it reads later ones from the segments. */
  void writeSnapshotConfiguration() throws IOException {
    Path file = getSegmentDirectory().resolve("raft-meta.conf");
    Optional<LogEntryProto> entry = readSnapshotConfiguration();
    if (entry.isPresent()) {
      Files.write(file, entry.get().toByteArray());
    } else {
      Files.deleteIfExists(file);
    }
  }

  /** Describes a trimmed log that ends at {@code last}. */
  LogSummary readSummary(long term, LogPosition last) throws IOException {
    History history = getHistoryFile().readHistory();
    Optional<VoterChange> change = readLastChange();
    return new LogSummary(
        LogCondition.INTACT,
        term,
        last,
        history,
        history.restoredReplicas().isEmpty()
            ? change.map(VoterChange::voters)
            : Optional.of(Voters.ofNumbers(history.restoredReplicas())),
        change,
        List.of());
  }

  private Optional<VoterChange> readLastChange() throws IOException {
    Optional<VoterChange> inSnapshot = readSnapshotConfiguration().map(VoterChange::of);
    Optional<VoterChange> last =
        findLastEntry(LogEntryProto::hasConfigurationEntry)
            .map(VoterChange::of)
            .or(() -> inSnapshot);
    if (last.isEmpty() || last.get().voters().listNumbers().size() > 1) {
      return last;
    }
    List<VoterChange> changes = new ArrayList<>(inSnapshot.stream().toList());
    for (SegmentFile segment : listSegments()) {
      segment.readPrefix().entries().stream()
          .filter(LogEntryProto::hasConfigurationEntry)
          .map(VoterChange::of)
          .forEach(changes::add);
    }
    return changes.stream()
        .sorted(Comparator.comparingLong(change -> change.voters().index()))
        .reduce(
            (earlier, later) ->
                later.voters().repeatsSoleVoter(earlier.voters()) ? earlier : later);
  }

  /**
   * Returns whether {@code copy}, which ends at {@code copyLast}, provably lacks the last entry
   * that this trimmed log shows to be committed. An entry in the snapshot of either counts as
   * present.
   */
  boolean hasCommitMissingFrom(LogDirectory copy, LogPosition copyLast) throws IOException {
    long index =
        findLastEntry(entry -> getCommittedIndex(entry) >= 0)
            .map(LogDirectory::getCommittedIndex)
            .orElse(-1L);
    Optional<LogEntryProto> local = findEntry(index);
    Optional<LogEntryProto> copied = copy.findEntry(index);
    return copyLast.index() < index
        || (local.isPresent() && copied.isPresent() && !local.equals(copied));
  }

  /** Returns an index that was committed before {@code entry} was created, or -1. */
  private static long getCommittedIndex(LogEntryProto entry) {
    if (entry.hasMetadataEntry()) {
      return entry.getMetadataEntry().getCommitIndex();
    }
    return entry.hasStateMachineLogEntry() ? Envelope.decode(entry).committedIndex() : -1;
  }

  private Optional<LogEntryProto> findEntry(long index) throws IOException {
    for (SegmentFile segment : listSegments()) {
      if (segment.startIndex() <= index) {
        return segment.readPrefix().entries().stream()
            .filter(entry -> entry.getIndex() == index)
            .findAny();
      }
    }
    return Optional.empty();
  }

  private Optional<LogEntryProto> findLastEntry(Predicate<LogEntryProto> filter)
      throws IOException {
    for (SegmentFile segment : listSegments()) {
      List<LogEntryProto> entries = new ArrayList<>(segment.readPrefix().entries());
      Collections.reverse(entries);
      Optional<LogEntryProto> entry = entries.stream().filter(filter).findFirst();
      if (entry.isPresent()) {
        return entry;
      }
    }
    return Optional.empty();
  }

  /** Returns the segments, the latest first. */
  private List<SegmentFile> listSegments() {
    return listDataFiles().stream()
        .flatMap(name -> SegmentFile.parseName(root.resolve(name)).stream())
        .sorted(Comparator.comparingLong(SegmentFile::startIndex).reversed())
        .toList();
  }

  private Optional<LogEntryProto> readSnapshotConfiguration() throws IOException {
    Optional<File> snapshot = findSnapshot(listDataFiles().stream().map(root::resolve).toList());
    if (snapshot.isEmpty()) {
      return Optional.empty();
    }
    try (var input = new BufferedInputStream(Files.newInputStream(snapshot.get().toPath()))) {
      return SnapshotHeader.readHeader(input);
    }
  }

  /**
   * Verifies every checksum, removes a torn tail and the files that the latest snapshot supersedes,
   * syncs the rest, and returns the last position. Ratis must not be running on this directory.
   *
   * @throws CorruptLogException if synced data is damaged; no file is changed then
   */
  LogPosition verifyAndTrim() throws IOException {
    return verifyAndTrim(Set.of());
  }

  /** Like {@link #verifyAndTrim()}, for a copy with links to the trimmed {@code verifiedFiles}. */
  LogPosition verifyAndTrim(Set<Path> verifiedFiles) throws IOException {
    List<Path> files = listDataFiles().stream().map(root::resolve).toList();
    Map<Path, Long> retainedLengths = new HashMap<>();
    LogPosition last = verifyFiles(files, verifiedFiles, retainedLengths);
    for (Path file : files) {
      Long length = retainedLengths.get(file);
      if (length == null) {
        Files.delete(file);
      } else {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
          channel.truncate(length).force(true);
        }
      }
    }
    syncDirectories();
    return last;
  }

  /** Returns the last position, or throws as {@link #verifyAndTrim} does. Changes no file. */
  LogPosition verifyChecksums() throws IOException {
    return verifyFiles(
        listDataFiles().stream().map(root::resolve).toList(), Set.of(), new HashMap<>());
  }

  /**
   * Durably appends {@code command} to a trimmed log that ends at {@code last}, and returns its
   * position. Ratis must not be running on this directory.
   */
  LogPosition appendCommand(LogPosition last, byte[] command) throws IOException {
    long index = last.index() + 1;
    var envelope =
        new Envelope(
            ReplicaProtocol.EntryKind.COMMAND,
            System.currentTimeMillis(),
            last.index(),
            index,
            0,
            command.length,
            command);
    return appendEntry(
        last,
        LogEntryProto.newBuilder()
            .setStateMachineLogEntry(
                StateMachineLogEntryProto.newBuilder()
                    .setClientId(ClientId.emptyClientId().toByteString())
                    .setCallId(index)
                    .setLogData(envelope.encode())));
  }

  /** Like {@link #appendCommand}, for a configuration entry. */
  LogPosition appendVoters(LogPosition last, Voters voters) throws IOException {
    var configuration = RaftConfigurationProto.newBuilder();
    voters.current().forEach(peer -> configuration.addPeers(peer.toRaftPeer().getRaftPeerProto()));
    voters
        .previous()
        .forEach(peer -> configuration.addOldPeers(peer.toRaftPeer().getRaftPeerProto()));
    return appendEntry(last, LogEntryProto.newBuilder().setConfigurationEntry(configuration));
  }

  private LogPosition appendEntry(LogPosition last, LogEntryProto.Builder entry)
      throws IOException {
    long index = last.index() + 1;
    listSegments().stream()
        .filter(segment -> segment.endIndex().isEmpty())
        .findAny()
        .orElse(
            new SegmentFile(
                getSegmentDirectory().resolve("log_inprogress_" + index),
                index,
                OptionalLong.empty()))
        .appendEntry(entry.setTerm(last.term()).setIndex(index).build());
    return verifyAndTrim();
  }

  /** Creates any missing subdirectory, and makes all directory entries durable. */
  void syncDirectories() throws IOException {
    for (Path directory : List.of(getSegmentDirectory(), getSnapshotDirectory(), root)) {
      DurableFiles.createDirectories(directory);
      DurableFiles.syncDirectory(directory);
    }
  }

  private Path getMetadataFile() {
    return getSegmentDirectory().resolve("raft-meta");
  }

  private LogPosition verifyFiles(
      List<Path> files, Set<Path> verifiedFiles, Map<Path, Long> retainedLengths)
      throws IOException {
    HistoryFile history = getHistoryFile();
    if (!history.readHistory().equals(History.ORIGINAL)) {
      retainedLengths.put(history.path(), Files.size(history.path()));
    }
    return verifySegments(
        files,
        verifiedFiles,
        verifySnapshot(files, verifiedFiles, retainedLengths),
        retainedLengths);
  }

  private static Optional<File> findSnapshot(List<Path> files) {
    return files.stream()
        .map(Path::toFile)
        .filter(file -> SimpleStateMachineStorage.SNAPSHOT_REGEX.matcher(file.getName()).matches())
        .max(Comparator.comparing(SimpleStateMachineStorage::getTermIndexFromSnapshotFile));
  }

  private static LogPosition verifySnapshot(
      List<Path> files, Set<Path> verifiedFiles, Map<Path, Long> retainedLengths)
      throws IOException {
    File snapshot = findSnapshot(files).orElse(null);
    if (snapshot == null) {
      return LogPosition.EMPTY;
    }
    File digest = MD5FileUtil.getDigestFileForFile(snapshot);
    try {
      if (!verifiedFiles.containsAll(List.of(snapshot.toPath(), digest.toPath()))) {
        MD5FileUtil.verifySavedMD5(snapshot, SnapshotDigest.computeDigest(snapshot.toPath()));
      }
    } catch (IOException e) {
      throw new CorruptLogException(snapshot + " failed verification: " + e.getMessage());
    }
    for (File file : List.of(snapshot, digest)) {
      retainedLengths.put(file.toPath(), file.length());
    }
    return LogPosition.of(SimpleStateMachineStorage.getTermIndexFromSnapshotFile(snapshot));
  }

  private static LogPosition verifySegments(
      List<Path> files,
      Set<Path> verifiedFiles,
      LogPosition snapshot,
      Map<Path, Long> retainedLengths)
      throws IOException {
    List<SegmentFile> segments =
        files.stream()
            .flatMap(file -> SegmentFile.parseName(file).stream())
            .filter(segment -> segment.endIndex().orElse(Long.MAX_VALUE) > snapshot.index())
            .sorted(Comparator.comparingLong(SegmentFile::startIndex))
            .toList();
    LogPosition last = snapshot;
    for (SegmentFile segment : segments) {
      long overlap = last.index() + 1 - segment.startIndex();
      if (overlap < 0 || (overlap > 0 && !last.equals(snapshot))) {
        throw new CorruptLogException(segment.path() + " does not follow entry " + last.index());
      }
      // The next segment is closed, so it has an entry and provides the last term.
      if (overlap == 0
          && verifiedFiles.contains(segment.path())
          && segments.indexOf(segment) + 2 < segments.size()) {
        retainedLengths.put(segment.path(), Files.size(segment.path()));
        last = new LogPosition(last.term(), segment.endIndex().orElseThrow());
        continue;
      }
      SegmentFile.Prefix prefix = segment.readPrefix();
      List<LogPosition> positions = prefix.listPositions();
      if (positions.size() > overlap) {
        if (overlap > 0 && !positions.contains(snapshot)) {
          break; // An uncommitted tail that conflicts with a snapshot from the leader.
        }
        retainedLengths.put(segment.path(), (long) prefix.byteCount());
        last = positions.get(positions.size() - 1);
      }
    }
    return last;
  }
}
