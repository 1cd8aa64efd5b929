package org.treeplan.node.storage;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.treeplan.protocol.ledger.AppendBuffer;

/** An {@link AppendBuffer} in an unlinked file, which the kernel frees even after a crash. */
public final class FileBuffer implements AppendBuffer {
  /** For the tasks that read and write buffers in the background. */
  public static final Executor EXECUTOR =
      Executors.newCachedThreadPool(new DefaultThreadFactory("treeplan-pager", true));

  /** Not a channel, which an interrupt of any reader would close. */
  private final RandomAccessFile file;

  private int referenceCount = 1;

  public FileBuffer(Path directory) {
    try {
      Path path = Files.createTempFile(directory, "buffer", null);
      file = new RandomAccessFile(path.toFile(), "rw");
      Files.delete(path);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public synchronized void append(byte[] bytes) {
    try {
      file.seek(file.length());
      file.write(bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public synchronized byte[] read(long offset, int length) {
    byte[] bytes = new byte[length];
    try {
      file.seek(offset);
      file.readFully(bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes;
  }

  @Override
  public synchronized void retain() {
    referenceCount++;
  }

  @Override
  public synchronized void close() {
    try {
      if (--referenceCount == 0) {
        file.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
