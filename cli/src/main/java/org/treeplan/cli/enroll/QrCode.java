package org.treeplan.cli.enroll;

import com.google.zxing.BarcodeFormat;
import com.google.zxing.WriterException;
import com.google.zxing.common.BitMatrix;
import com.google.zxing.qrcode.QRCodeWriter;
import java.io.PrintWriter;

/** Draws a QR code on an ANSI terminal, with two rows of modules per line. */
final class QrCode {
  /** Indexed by two vertically adjacent modules, the upper one in bit 0. */
  private static final String HALF_BLOCKS = " ▀▄█";

  private static final String BLACK_ON_WHITE = "\u001b[30;107m";
  private static final String RESET_COLORS = "\u001b[0m";

  private QrCode() {}

  static void printCode(PrintWriter output, String text) throws WriterException {
    BitMatrix modules = new QRCodeWriter().encode(text, BarcodeFormat.QR_CODE, 0, 0);
    for (int row = 0; row < modules.getHeight(); row += 2) {
      var line = new StringBuilder(BLACK_ON_WHITE);
      for (int column = 0; column < modules.getWidth(); column++) {
        boolean isLowerDark = row + 1 < modules.getHeight() && modules.get(column, row + 1);
        line.append(HALF_BLOCKS.charAt((modules.get(column, row) ? 1 : 0) + (isLowerDark ? 2 : 0)));
      }
      output.println(line.append(RESET_COLORS));
    }
  }
}
