package org.treeplan.node.series;

import com.fasterxml.jackson.core.io.NumberInput;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;

/** Decodes the text and the plain numbers of every input format. */
public final class InputText {
  private static final int MAX_FILE_BYTES = 16 << 20;

  private InputText() {}

  public static String readFile(Path file) throws IOException {
    return readFile(file, MAX_FILE_BYTES);
  }

  /** Like {@link #readFile(Path)}, with a limit of {@code maxBytes}. */
  public static String readFile(Path file, int maxBytes) throws IOException {
    BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
    if (!attributes.isRegularFile() || attributes.size() > maxBytes) {
      throw InputErrors.createError(file + " is not a file of at most " + maxBytes + " bytes");
    }
    return decodeText(Files.readAllBytes(file));
  }

  /** Decodes UTF-8 and drops byte order marks. */
  public static String decodeText(byte[] bytes) {
    return new String(bytes, StandardCharsets.UTF_8).replace("\uFEFF", "");
  }

  public static double parseNumber(String text) {
    return parseNumber(text.toCharArray(), 0, text.length());
  }

  /** Parses a finite number in plain or E-notation, ignoring surrounding whitespace. */
  public static double parseNumber(char[] text, int start, int end) {
    int last = end - 1;
    while (last >= start && text[last] <= ' ') {
      last--;
    }
    double value;
    try {
      // The parser accepts Java's type suffixes, as in "1d" and "1f".
      value =
          last < start || text[last] > '9'
              ? Double.NaN
              : NumberInput.parseDouble(text, start, end - start, true);
    } catch (NumberFormatException e) {
      value = Double.NaN;
    }
    if (!Double.isFinite(value)) {
      throw InputErrors.createError(
          InputErrors.quoteText(new String(text, start, end - start)) + " is not a finite number");
    }
    return value;
  }
}
