package org.treeplan.cli.enroll;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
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
    List<IssuedToken> tokens = requestTokens(List.of(agent));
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
    List<IssuedToken> tokens = requestTokens(agents);
    StringBuilder csv = new StringBuilder();
    int columnCount = includesLetter ? 4 : 3;
    CSVFormat.DEFAULT.printRecord(
        csv, Stream.of("agent_id", "expires_at", "token", "letter").limit(columnCount).toArray());
    for (IssuedToken token : tokens) {
      CSVFormat.DEFAULT.printRecord(
          csv,
          Stream.of(
                  CsvText.escapeText(token.agentId()),
                  token.expiresAt(),
                  token.token(),
                  formatLetter(token))
              .limit(columnCount)
              .toArray());
    }
    DurableFiles.writeAtomically(file, csv.toString().getBytes(StandardCharsets.UTF_8));
    spec.commandLine()
        .getOut()
        .printf(
            "Wrote %d tokens to %s; skipped %d already enrolled.%n",
            tokens.size(), file, agents.size() - tokens.size());
  }

  private static String formatLetter(IssuedToken token) {
    return String.format(
        Locale.ROOT,
        LETTER_TEMPLATE,
        token.agentId(),
        DateTimeFormatter.ISO_LOCAL_DATE.withZone(ZoneOffset.UTC).format(token.expiresAt()),
        token.token(),
        JoinCommand.DEFAULT_API_PORT,
        EnrollmentToken.DEFAULT_VALID_DAYS);
  }

  private List<IssuedToken> requestTokens(List<Invitee> agents)
      throws IOException, InterruptedException {
    ApiClient client = options.createClient();
    List<IssuedToken> tokens = new ArrayList<>();
    for (int start = 0; start < agents.size(); start += EnrollmentBodies.MAX_INVITEE_COUNT) {
      List<Invitee> batch =
          agents.subList(
              start, Math.min(agents.size(), start + EnrollmentBodies.MAX_INVITEE_COUNT));
      tokens.addAll(
          client
              .sendJson(
                  "POST",
                  "/v1/invitations" + validity.toQuery(),
                  new InviteRequest(batch),
                  InviteResponse.class)
              .invitations());
    }
    return tokens;
  }
}
