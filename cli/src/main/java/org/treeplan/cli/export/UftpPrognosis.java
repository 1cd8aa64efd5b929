package org.treeplan.cli.export;

import java.io.StringWriter;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.UUID;
import javax.xml.stream.XMLOutputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamWriter;
import org.treeplan.core.validation.Arguments;

/**
 * Formats a total as an unsigned D-Prognosis of Shapeshifter UFTP 3.1. Values that the schema
 * {@code UFTP-agr-dso.xsd} would reject throw {@link IllegalArgumentException}.
 */
public record UftpPrognosis(String senderDomain, String recipientDomain, String congestionPoint) {
  private static final String DOMAIN_PATTERN = "([a-z0-9]+(-[a-z0-9]+)*\\.)+[a-z]{2,}";
  private static final String ADDRESS_PATTERN =
      "ean\\.\\d{12,34}|ea1\\.\\d{4}-\\d{2}\\.\\P{C}{1,244}:\\P{C}{1,244}";
  private static final String TIME_ZONE_PATTERN =
      "(Africa|America|Australia|Europe|Pacific)/[\\w/]{3,}";

  public UftpPrognosis {
    requireMatch("--sender-domain", senderDomain, DOMAIN_PATTERN, "a lowercase domain name");
    requireMatch("--recipient-domain", recipientDomain, DOMAIN_PATTERN, "a lowercase domain name");
    requireMatch(
        "--congestion-point",
        congestionPoint,
        ADDRESS_PATTERN,
        "an entity address like ean.871234567890123456 or ea1.2027-01.com.example:{node}");
  }

  public String formatMessage(TotalExport total, Instant now) {
    requireMatch(
        "the ledger's time zone",
        total.timeZone().getId(),
        TIME_ZONE_PATTERN,
        "a zone in Africa, America, Australia, Europe or Pacific");
    StringWriter text = new StringWriter();
    try {
      XMLStreamWriter xml = XMLOutputFactory.newDefaultFactory().createXMLStreamWriter(text);
      xml.writeStartDocument("UTF-8", "1.0");
      xml.writeCharacters("\n");
      xml.writeStartElement("D-Prognosis");
      writeAttributes(xml, total, now);
      for (TotalExport.Slot slot : total.slots()) {
        xml.writeCharacters("\n  ");
        xml.writeEmptyElement("ISP");
        xml.writeAttribute("Start", Integer.toString(slot.slot() + 1));
        xml.writeAttribute("Power", Long.toString(slot.watts()));
      }
      xml.writeCharacters("\n");
      xml.writeEndDocument();
      xml.close();
    } catch (XMLStreamException e) {
      throw new IllegalStateException(e);
    }
    return text + "\n";
  }

  private void writeAttributes(XMLStreamWriter xml, TotalExport total, Instant now)
      throws XMLStreamException {
    xml.writeAttribute("Version", "3.1.0");
    xml.writeAttribute("SenderDomain", senderDomain);
    xml.writeAttribute("RecipientDomain", recipientDomain);
    xml.writeAttribute("TimeStamp", now.truncatedTo(ChronoUnit.SECONDS).toString());
    xml.writeAttribute("MessageID", UUID.randomUUID().toString());
    xml.writeAttribute("ConversationID", UUID.randomUUID().toString());
    xml.writeAttribute("ISP-Duration", Duration.ofSeconds(total.slotSeconds()).toString());
    xml.writeAttribute("TimeZone", total.timeZone().getId());
    xml.writeAttribute("Period", total.date().toString());
    xml.writeAttribute("CongestionPoint", congestionPoint);
    xml.writeAttribute("Revision", formatRevision(total));
  }

  /**
   * The schema requires a number that rises with each revision and is unique for the sender, across
   * periods and congestion points. From a date's 1,000th run it has 16 digits, which are still
   * exact in a double.
   */
  private static String formatRevision(TotalExport total) {
    int runNumber = total.revision();
    Arguments.requireRange("the run's number for its date", runNumber, 1, 9_999_999);
    Arguments.requireRange("the node's number", total.nodeNumber(), 0, 9999);
    return String.format(
        Locale.ROOT, "%1$tY%1$tm%1$td%2$03d%3$04d", total.date(), runNumber, total.nodeNumber());
  }

  private static void requireMatch(String name, String value, String pattern, String expected) {
    if (!value.matches(pattern)) {
      throw new IllegalArgumentException(
          name + " is '" + value + "', but UFTP requires " + expected);
    }
  }
}
