package org.treeplan.cli.command;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.treeplan.node.storage.DurableFiles;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The destination of a command's one result: standard output or a file. */
final class OutputOption {
  @Spec private CommandSpec spec = CommandSpec.create();

  @Option(
      names = "--output",
      paramLabel = "FILE",
      description = "Replace this file atomically (default: standard output).")
  private @Nullable Path outputFile;

  void validate() {
    if (outputFile != null && Files.exists(outputFile) && !Files.isRegularFile(outputFile)) {
      throw new IllegalArgumentException("--output is " + outputFile + ", expected a regular file");
    }
  }

  void writeText(String text) throws IOException {
    if (outputFile == null) {
      spec.commandLine().getOut().append(text).flush();
      if (System.out.checkError()) {
        throw new IOException("the export is incomplete: writing to standard output failed");
      }
      return;
    }
    writeFile(outputFile, text);
  }

  /** Treats the destination as a directory, and writes one file per entry. */
  void writeFiles(Map<String, String> textByName) throws IOException {
    if (outputFile == null || Files.isRegularFile(outputFile)) {
      throw new IllegalArgumentException(
          "the export has one file per node; pass --output with a directory, or --node");
    }
    Files.createDirectories(outputFile);
    for (var entry : textByName.entrySet()) {
      writeFile(outputFile.resolve(entry.getKey()), entry.getValue());
    }
  }

  private static void writeFile(Path file, String text) throws IOException {
    // The umask decides, because a gateway under another user has to read this file.
    DurableFiles.writeAtomically(
        file,
        text.getBytes(StandardCharsets.UTF_8),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-rw-rw-")));
  }
}
