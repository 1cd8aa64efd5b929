package org.treeplan.cli.enroll;

import java.io.BufferedWriter;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.jspecify.annotations.Nullable;
import org.treeplan.cli.client.ApiClient;
import org.treeplan.cli.client.ClientOptions;
import org.treeplan.node.enrollment.EnrollmentBodies;
import org.treeplan.node.enrollment.EnrollmentBodies.InviteRequest;
import org.treeplan.node.enrollment.EnrollmentBodies.InviteResponse;
import org.treeplan.node.enrollment.EnrollmentBodies.Invitee;
import org.treeplan.node.enrollment.EnrollmentBodies.IssuedToken;
import org.treeplan.node.enrollment.EnrollmentToken;
import org.treeplan.node.http.CsvText;
import org.treeplan.node.http.Resources;
import org.treeplan.node.storage.DurableFiles;
import org.treeplan.protocol.run.TreeSettings;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "invite",
    description = "Issue a one-time token for one home, or for each row of a CSV file.")
final class InviteCommand implements Callable<Integer> {
  private static final String LETTER_TEMPLATE =
      Resources.readText("/org/treeplan/cli/enroll/letter.txt");

  @Spec private CommandSpec spec = CommandSpec.create();

  @Parameters(
      arity = "0..1",
      paramLabel = "AGENT_ID",
      description = "One home, whose token is printed.")
  private @Nullable String agentId;

  @Option(
      names = "--daily-kwh",
      paramLabel = "KWH",
      description = "That home's billed energy per day.")
  private @Nullable BigDecimal dailyKwh;

  @Mixin private final AgentCsvOptions csvOptions = new AgentCsvOptions();

  @Option(
      names = "--output",
      paramLabel = "FILE",
      description = "The CSV file to create with their tokens.")
  private @Nullable Path outputFile;

  @Option(
      names = "--letter",
      description =
          "Put each token into a letter that leads the household to its page; with --csv, in a further column.")
  private boolean includesLetter;

  @Option(
      names = "--min-movers",
      paramLabel = "N",
      description =
          "Propose this privacy floor, such as the grid's --min-node-movers. The household can change it (default: "
              + TreeSettings.DEFAULT_MIN_MOVERS
              + ").")
  private @Nullable Integer proposedFloor;

  @Mixin private final ValidityOption validity = new ValidityOption();
  @Mixin private final ClientOptions options = new ClientOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (agentId != null && dailyKwh != null && !csvOptions.hasFile() && outputFile == null) {
      inviteOne(new Invitee(agentId, AgentCsv.toDailyWattHours(dailyKwh, 1)));
    } else if (agentId == null && dailyKwh == null && csvOptions.hasFile() && outputFile != null) {
      inviteAll(csvOptions.readAgents(), outputFile);
    } else {
      throw new IllegalArgumentException(
          "expected either AGENT_ID with --daily-kwh, or --csv with --output");
    }
    return 0;
  }

  private void inviteOne(Invitee agent) throws IOException, InterruptedException {
    List<IssuedToken> tokens = requestTokens(options.createClient(), List.of(agent));
    if (tokens.isEmpty()) {
      throw new IllegalArgumentException(
          "agent '"
              + agent.agentId()
              + "' is already enrolled; use 'treeplan enroll replace' for a new device");
    }
    spec.commandLine()
        .getOut()
        .println(includesLetter ? formatLetter(tokens.get(0)) : tokens.get(0).token());
  }

  private void inviteAll(List<Invitee> agents, Path file) throws IOException, InterruptedException {
    if (Files.exists(file)) {
      throw new IllegalArgumentException(
          file + " already exists, and tokens are never overwritten; use a new file");
    }
    ApiClient client = options.createClient();
    int[] tokenCount = {0};
    DurableFiles.writeAtomically(
        file, output -> tokenCount[0] = writeTokens(client, agents, output));
    spec.commandLine()
        .getOut()
        .printf(
            "Wrote %d tokens to %s; skipped %d already enrolled.%n",
            tokenCount[0], file, agents.size() - tokenCount[0]);
  }

  private String formatLetter(IssuedToken token) {
    return String.format(
        Locale.ROOT,
        LETTER_TEMPLATE,
        token.agentId(),
        DateTimeFormatter.ISO_LOCAL_DATE.withZone(ZoneOffset.UTC).format(token.expiresAt()),
        token.token(),
        JoinCommand.DEFAULT_API_PORT,
        EnrollmentToken.DEFAULT_VALID_DAYS,
        Objects.requireNonNullElse(proposedFloor, TreeSettings.DEFAULT_MIN_MOVERS));
  }

  /** Writes each batch as it arrives, and returns the number of tokens. */
  private int writeTokens(ApiClient client, List<Invitee> agents, OutputStream output)
      throws IOException {
    Writer csv = new BufferedWriter(new OutputStreamWriter(output, StandardCharsets.UTF_8));
    CSVFormat.DEFAULT.printRecord(
        csv,
        Stream.of("agent_id", "expires_at", "token", "letter")
            .limit(includesLetter ? 4 : 3)
            .toArray());
    int tokenCount = 0;
    try {
      for (int start = 0; start < agents.size(); start += EnrollmentBodies.MAX_INVITEE_COUNT) {
        int end = Math.min(agents.size(), start + EnrollmentBodies.MAX_INVITEE_COUNT);
        for (IssuedToken token : requestTokens(client, agents.subList(start, end))) {
          List<Object> cells =
              new ArrayList<>(
                  List.of(CsvText.escapeText(token.agentId()), token.expiresAt(), token.token()));
          if (includesLetter) {
            cells.add(formatLetter(token));
          }
          CSVFormat.DEFAULT.printRecord(csv, cells.toArray());
          tokenCount++;
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted after " + tokenCount + " tokens");
    }
    csv.flush();
    return tokenCount;
  }

  private List<IssuedToken> requestTokens(ApiClient client, List<Invitee> agents)
      throws IOException, InterruptedException {
    return client
        .sendJson(
            "POST",
            "/v1/invitations"
                + validity.toQuery()
                + (proposedFloor == null ? "" : "&min_movers=" + proposedFloor),
            new InviteRequest(agents),
            InviteResponse.class)
        .invitations();
  }
}
