package org.treeplan.cli.enroll;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.zxing.common.BitMatrix;
import com.google.zxing.qrcode.decoder.Decoder;
import com.google.zxing.qrcode.detector.Detector;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

class QrCodeTest {
  private static final int MODULE_PIXELS = 4;

  @Test
  void printedCodeDecodesToTheLinkAndFitsATerminal() throws Exception {
    String link = "https://192.168.178.120:7411/#token=" + "aZ3-".repeat(11);
    var output = new StringWriter();
    QrCode.printCode(new PrintWriter(output, true), link);

    List<String> lines = output.toString().replaceAll("\\e\\[[\\d;]*m", "").lines().toList();
    var image = new BitMatrix(80 * MODULE_PIXELS, 48 * MODULE_PIXELS);
    for (int row = 0; row < 2 * lines.size(); row++) {
      String line = lines.get(row / 2);
      for (int column = 0; column < line.length(); column++) {
        if ((row % 2 == 0 ? "▀█" : "▄█").indexOf(line.charAt(column)) >= 0) {
          image.setRegion(
              column * MODULE_PIXELS, row * MODULE_PIXELS, MODULE_PIXELS, MODULE_PIXELS);
        }
      }
    }
    assertThat(new Decoder().decode(new Detector(image).detect().getBits()).getText())
        .isEqualTo(link);
  }
}
