package org.treeplan.cli.command;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.LocalDate;
import org.junit.jupiter.api.Test;
import org.treeplan.cli.Main;
import org.treeplan.node.ledgerapi.Warning;

class RepeatCommandTest {
  @Test
  void theCommandInWarningsHasAllRequiredOptions() {
    String text = Warning.formatRepeatCommand("2027-01-12");
    String[] arguments = text.substring(text.indexOf("run"), text.lastIndexOf('\'')).split(" ");

    LocalDate date =
        Main.createCommandLine()
            .parseArgs(arguments)
            .subcommand()
            .matchedOption("--date")
            .getValue();

    assertThat(date).isEqualTo("2027-01-12");
  }
}
