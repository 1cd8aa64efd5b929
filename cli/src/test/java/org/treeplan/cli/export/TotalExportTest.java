package org.treeplan.cli.export;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.transform.stream.StreamSource;
import javax.xml.validation.SchemaFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.node.http.Json;
import org.treeplan.node.ledgerapi.RoundView;
import org.treeplan.node.ledgerapi.RunView;
import org.w3c.dom.Element;
import org.xml.sax.InputSource;
import org.xml.sax.SAXException;

class TotalExportTest {
  private static final String AMSTERDAM = "Europe/Amsterdam";
  private static final String EAN = "ean.871234567890123456";
  private static final UftpPrognosis UFTP = new UftpPrognosis("jovale.example", "dso.example", EAN);

  @Test
  void distinguishesRepeatedHourByOffset() {
    assertThat(createExport("2027-10-31", AMSTERDAM, 100).formatCsv().lines())
        .hasSize(101)
        .startsWith("slot,start,end,watts")
        .contains(
            "8,2027-10-31T02:00:00+02:00,2027-10-31T02:15:00+02:00,-1992",
            "12,2027-10-31T02:00:00+01:00,2027-10-31T02:15:00+01:00,-1988")
        .endsWith("99,2027-10-31T23:45:00+01:00,2027-11-01T00:00:00+01:00,-1901");
  }

  @Test
  void omitsSkippedHour() throws IOException {
    var slot =
        Json.MAPPER.readTree(Json.format(createExport("2027-03-28", AMSTERDAM, 92))).at("/slots/7");
    assertThat(slot.get("start").asText()).isEqualTo("2027-03-28T01:45:00+01:00");
    assertThat(slot.get("end").asText()).isEqualTo("2027-03-28T03:00:00+02:00");
    assertThat(slot.get("watts").asLong()).isEqualTo(-1993);
  }

  @ParameterizedTest
  @CsvSource({"2027-01-12,96", "2027-03-28,92", "2027-10-31,100"})
  void coversEveryIspFromOne(String date, int slotCount) throws Exception {
    String address = "ea1.2027-01.example.dso:<a&\"b\">";
    String xml =
        new UftpPrognosis("jovale.example", "dso.example", address)
            .formatMessage(createExport(date, AMSTERDAM, slotCount), Instant.EPOCH);
    Element message =
        DocumentBuilderFactory.newDefaultInstance()
            .newDocumentBuilder()
            .parse(new InputSource(new StringReader(xml)))
            .getDocumentElement();

    assertThat(
            Stream.of("Period", "Revision", "ISP-Duration", "CongestionPoint")
                .map(message::getAttribute))
        .containsExactly(date, date.replace("-", "") + "0030000", "PT15M", address);
    var periods = message.getElementsByTagName("ISP");
    assertThat(periods.getLength()).isEqualTo(slotCount);
    for (int slot = 0; slot < slotCount; slot++) {
      Element period = (Element) periods.item(slot);
      assertThat(period.getAttribute("Start")).asInt().isEqualTo(slot + 1);
      assertThat(period.getAttribute("Power")).asInt().isEqualTo(slot - 2000);
    }
  }

  @ParameterizedTest
  @CsvSource({"2027-01-12,96", "2027-03-28,92", "2027-10-31,100"})
  void conformsToPublishedSchema(String date, int slotCount) throws Exception {
    String schemaFile = System.getProperty("uftp.schema");
    assumeTrue(schemaFile != null, "pass -Duftp.schema=<absolute path of UFTP-agr-dso.xsd>");
    var validator =
        SchemaFactory.newDefaultInstance().newSchema(Path.of(schemaFile).toFile()).newValidator();
    String xml = UFTP.formatMessage(createExport(date, AMSTERDAM, slotCount), Instant.EPOCH);

    validator.validate(new StreamSource(new StringReader(xml)));
    assertThatThrownBy(
            () ->
                validator.validate(
                    new StreamSource(new StringReader(xml.replace(AMSTERDAM, "UTC")))))
        .isInstanceOf(SAXException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTC", "Asia/Tokyo"})
  void refusesTimeZoneOutsideSchema(String zone) {
    assertThatThrownBy(
            () -> UFTP.formatMessage(createExport("2027-01-12", zone, 96), Instant.EPOCH))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(zone);
  }

  @Test
  void refusesAddressesOutsideSchema() {
    assertThatThrownBy(() -> new UftpPrognosis("", "dso.example", EAN))
        .hasMessageContaining("--sender-domain");
    assertThatThrownBy(() -> new UftpPrognosis("jovale.example", "DSO", EAN))
        .hasMessageContaining("--recipient-domain");
    assertThatThrownBy(() -> new UftpPrognosis("jovale.example", "dso.example", "8712"))
        .hasMessageContaining("--congestion-point");
  }

  @Test
  void refusesSlotsThatDoNotCoverDay() {
    assertThatThrownBy(() -> createExport("2027-03-28", AMSTERDAM, 96))
        .hasMessageContaining("96 slots");
  }

  @ParameterizedTest
  @CsvSource({"999,202701129990000", "1000,2027011210000000"})
  void theRevisionRisesPastTheThousandthRun(int revision, String expected) {
    String xml =
        new UftpPrognosis("jovale.example", "dso.example", "ean.871234567890123456")
            .formatMessage(
                createExport("2027-01-12", "Europe/Amsterdam", 96, revision), Instant.EPOCH);

    assertThat(xml).contains("Revision=\"" + expected + "\"");
  }

  /** Slot {@code i} has {@code i - 2000} W: net production, which must keep its sign. */
  private static TotalExport createExport(String date, String zone, int slotCount) {
    return createExport(date, zone, slotCount, 3);
  }

  private static TotalExport createExport(String date, String zone, int slotCount, int revision) {
    var dayStart = LocalDate.parse(date).atStartOfDay(ZoneId.of(zone)).toOffsetDateTime();
    var run =
        Map.of(
            "id",
            date + "-3",
            "revision",
            revision,
            "date",
            date,
            "time_zone",
            zone,
            "day_start",
            dayStart,
            "slot_seconds",
            900,
            "slot_count",
            slotCount);
    var round = Map.of("total_watts", LongStream.range(-2000, slotCount - 2000).toArray());
    return TotalExport.create(
        Json.MAPPER.convertValue(run, RunView.class),
        Json.MAPPER.convertValue(round, RoundView.class),
        null);
  }
}
