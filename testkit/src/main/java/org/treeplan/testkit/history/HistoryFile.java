package org.treeplan.testkit.history;

import java.io.BufferedReader;
import java.io.Closeable;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;

/** A history as JSON Lines: a header, then one {@link Operation} per line. Thread-safe. */
final class HistoryFile implements Closeable {
  private static final int VERSION = 1;

  record Header(int version, List<String> hosts) {}

  private final Writer writer;

  HistoryFile(Path file, List<String> hosts) throws IOException {
    writer = Files.newBufferedWriter(file, StandardOpenOption.CREATE_NEW);
    appendLine(new Header(VERSION, hosts));
  }

  static History readHistory(Path file) throws IOException {
    try (BufferedReader reader = Files.newBufferedReader(file)) {
      Header header = HistoryJson.MAPPER.readValue(reader.readLine(), Header.class);
      if (header.version != VERSION) {
        throw new IllegalArgumentException(
            file + " has version " + header.version + ", expected " + VERSION);
      }
      return new History(
          header.hosts,
          HistoryJson.MAPPER.readerFor(Operation.class).<Operation>readValues(reader).readAll());
    }
  }

  synchronized void appendLine(Object value) throws IOException {
    writer.write(HistoryJson.MAPPER.writeValueAsString(value) + "\n");
    writer.flush();
  }

  @Override
  public synchronized void close() throws IOException {
    writer.close();
  }
}
