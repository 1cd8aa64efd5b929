package org.treeplan.cli.enroll;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.treeplan.node.enrollment.EnrollmentBodies.Invitee;
import org.treeplan.node.http.CsvText;
import org.treeplan.node.series.DecimalSeparator;

class AgentCsvTest {
  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "agent_id,daily_kwh\n0042,10\nMüller,-7.5\n",
        "\uFEFFsep=;\r\nMembers;;\r\n\r\nName;Agent ID;Daily (kWh)\r\nA;0042;10;\r\n;;\r\nB; Müller ;-7,5",
        "annual_kwh\tagent_id\n3,650\t0042\n-2,737.5\tMüller\n"
      })
  void readsSpreadsheetDialects(String text) throws IOException {
    assertThat(readAgents(text, null))
        .containsExactly(new Invitee("0042", 10_000L), new Invitee("Müller", -7500L));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "a;2|line 3: agent_id 'a' occurs twice",
        "b;|line 3: annual_kwh is ''",
        "b;3.500|is ambiguous",
        "b;1;2|line 3: found 3 cells",
        "b;1e99|line 3: daily energy",
        "8,71E+17;1|rounded by a spreadsheet",
        "Total;7|summary row",
        "#b;1|may be a comment"
      })
  void refusesInvalidRows(String row, String expectedMessage) {
    assertThatThrownBy(() -> readAgents("agent_id;annual_kwh\na;1\n" + row, null))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @ValueSource(strings = {"=\"%s\"", "\"=\"\"%s\"\"\"", "'%s"})
  void unwrapsAnIdThatIsMarkedAsText(String format) throws IOException {
    assertThat(
            readAgents(
                "agent_id;annual_kwh\r\n" + format.formatted("541400000000001117") + ";3650", null))
        .containsExactly(new Invitee("541400000000001117", 10_000L));
  }

  @ParameterizedTest
  @ValueSource(strings = {"Totaal", "Eindtotaal", "Gesamtergebnis", "Summe:", "TOTAL"})
  void skipsASumRow(String label) throws IOException {
    assertThat(readAgents("agent_id;annual_kwh\na;3200\nb;2400\n" + label + ";5600", null))
        .map(Invitee::agentId)
        .containsExactly("a", "b");
  }

  @Test
  void refusesASumWithAnUnknownLabel() {
    assertThatThrownBy(() -> readAgents("agent_id;annual_kwh\nh1;3200\nh2;2400\nRazem;5600", null))
        .hasMessageContaining("line 4: agent_id 'Razem' may mark a summary row");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Total 2026", "Razem 2026"})
  void refusesASumWhoseLabelHasDigits(String label) {
    assertThatThrownBy(
            () -> readAgents("agent_id;annual_kwh\nh-1;3200\nh-2;2400\n" + label + ";5600", null))
        .hasMessageContaining("may mark a summary row");
  }

  @Test
  void readsAHomeWhoseEnergyEqualsTheSum() throws IOException {
    assertThat(readAgents("agent_id;annual_kwh\nh-1;3200\nh-2;2400\nshop-1;5600", null)).hasSize(3);
  }

  @Test
  void refusesIdsThatWereAllSavedAsDecimals() throws IOException {
    assertThatThrownBy(() -> readAgents("agent_id,daily_kwh\n1017.0,9\n1018.0,8", null))
        .hasMessageContainingAll("1017.0", "as text");
    assertThat(readAgents("agent_id,daily_kwh\n1.0,9\n1.1,8", null)).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "8017.000000 8018.000000",
        "7017.000 7018.000",
        "6.017,00 6.018,00",
        "3017.0 3018.0 3019 shop",
        "2017.0"
      })
  void refusesIntegerIdsInAnyDecimalFormat(String ids) {
    String text = "agent_id;daily_kwh\n" + ids.replace(" ", ";9\n") + ";8";
    assertThatThrownBy(() -> readAgents(text, null)).hasMessageContaining("as text");
  }

  @Test
  void appliesExplicitDecimalSeparator() throws IOException {
    assertThat(readAgents("agent_id;annual_kwh\na;3.650", DecimalSeparator.COMMA))
        .containsExactly(new Invitee("a", 10_000L));
  }

  @ParameterizedTest
  @ValueSource(strings = {"=1+1", "@a", "'=b", "=a\u2028b"})
  void escapesFormulasReversibly(String agentId) throws IOException {
    String cell = CsvText.escapeText(agentId);

    assertThat(cell).isEqualTo("'" + agentId);
    assertThat(readAgents("agent_id,daily_kwh\n" + cell + ",1", null))
        .containsExactly(new Invitee(agentId, 1000L));
  }

  private List<Invitee> readAgents(String text, DecimalSeparator decimal) throws IOException {
    return AgentCsv.readAgents(Files.writeString(directory.resolve("homes.csv"), text), decimal);
  }
}
