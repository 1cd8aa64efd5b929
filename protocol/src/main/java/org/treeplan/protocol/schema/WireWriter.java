package org.treeplan.protocol.schema;

import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;

/** A reusable, growable output buffer. Not thread-safe. */
public final class WireWriter {
  private static final int MAX_TAG_AND_VARINT_BYTES = 15;

  private byte[] array = new byte[256];
  private byte[] scratchArray = {};

  /** Writes to {@link #array} from index {@link #streamStart}. */
  private CodedOutputStream stream = CodedOutputStream.newInstance(array);

  private int streamStart;

  /** Returns the backing array, whose first {@link #getLength} bytes are the output. */
  public byte[] getArray() {
    return array;
  }

  public int getLength() {
    return streamStart + stream.getTotalBytesWritten();
  }

  void writeMessage(MessageEncoding encoding, Object value) {
    setPosition(0);
    try {
      encoding.writeFields(this, value);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Returns a stream with space for a tag, a number and {@code byteCount} bytes. It is valid until
   * the next call.
   */
  CodedOutputStream getStream(int byteCount) {
    if (stream.spaceLeft() - MAX_TAG_AND_VARINT_BYTES < byteCount) {
      array =
          Arrays.copyOf(
              array,
              Math.addExact(
                  array.length, Math.max(array.length, byteCount + MAX_TAG_AND_VARINT_BYTES)));
      setPosition(getLength());
    }
    return stream;
  }

  /** Reserves one byte for a length, and returns the index at which the content starts. */
  int startDelimited() throws IOException {
    getStream(0).writeRawByte(0);
    return getLength();
  }

  /**
   * Fills in the length before {@code start}. A length of several bytes moves the content, which is
   * faster than measuring it first; see journal/0130-protocol-buffers.md.
   */
  void finishDelimited(int start) throws IOException {
    int byteCount = getLength() - start;
    int shift = CodedOutputStream.computeUInt32SizeNoTag(byteCount) - 1;
    if (shift == 0) {
      array[start - 1] = (byte) byteCount;
      return;
    }
    getStream(shift);
    System.arraycopy(array, start, array, start + shift, byteCount);
    CodedOutputStream.newInstance(array, start - 1, shift + 1).writeUInt32NoTag(byteCount);
    setPosition(start + shift + byteCount);
  }

  /** Returns an array of at least {@code byteCount} bytes that is valid until the next call. */
  byte[] getScratchArray(int byteCount) {
    if (byteCount > scratchArray.length) {
      scratchArray = new byte[byteCount];
    }
    return scratchArray;
  }

  private void setPosition(int index) {
    streamStart = index;
    stream = CodedOutputStream.newInstance(array, index, array.length - index);
  }
}
