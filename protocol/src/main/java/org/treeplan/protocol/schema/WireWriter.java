package org.treeplan.protocol.schema;

import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;

/**
 * A reusable output buffer. A nested message follows its length, so a first pass over the value
 * records those lengths and a second pass takes them in the same order. Not thread-safe.
 */
public final class WireWriter {
  private byte[] array = {};
  private int length;
  private byte[] scratchArray = {};
  private int[] nestedLengths = new int[8];
  private int nestedIndex;

  /**
   * Returns the backing array, whose first {@link #getLength} bytes are the output. The first
   * message fills it.
   */
  public byte[] getArray() {
    return array;
  }

  public int getLength() {
    return length;
  }

  void writeMessage(MessageEncoding encoding, Object value) {
    nestedIndex = 0;
    length = encoding.measureFields(value, this);
    if (length > array.length) {
      array = new byte[length];
    }
    nestedIndex = 0;
    CodedOutputStream output = CodedOutputStream.newInstance(array, 0, length);
    try {
      encoding.writeFields(output, value, this);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    output.checkNoSpaceLeft();
  }

  /** Returns the index for {@link #setNestedLength}. Call it before measuring the content. */
  int reserveNestedLength() {
    if (nestedIndex == nestedLengths.length) {
      nestedLengths = Arrays.copyOf(nestedLengths, 2 * nestedIndex);
    }
    return nestedIndex++;
  }

  void setNestedLength(int index, int byteCount) {
    nestedLengths[index] = byteCount;
  }

  /** Returns an array of at least {@code byteCount} bytes that is valid until the next call. */
  byte[] getScratchArray(int byteCount) {
    if (byteCount > scratchArray.length) {
      scratchArray = new byte[byteCount];
    }
    return scratchArray;
  }

  int takeNestedLength() {
    return nestedLengths[nestedIndex++];
  }
}
