package org.treeplan.cli.enroll;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.Optional;
import java.util.function.Predicate;
import org.treeplan.cli.client.ApiClient;
import org.treeplan.cli.client.ClientOptions;
import org.treeplan.node.ledgerapi.ReplicaView;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Changes the replicas of a running ledger. Each command can be repeated after an interruption. */
@Command(name = "replica", description = "List, add, remove or replace ledger replicas.")
public final class ReplicaCommand {
  private static final long POLL_INTERVAL_MILLIS = 500;

  @Spec private CommandSpec spec = CommandSpec.create();

  @Command(name = "list", description = "List the replicas with their numbers and states.")
  void listReplicas(@Mixin ClientOptions options) throws IOException, InterruptedException {
    ReplicaView.Listing listing = fetchListing(options.createClient());
    for (ReplicaView replica : listing.replicas()) {
      printLine(
          "%-3s %-30s %-11s %-9s %s",
          replica.number(),
          replica.apiAddress(),
          replica.state(),
          replica.voter() ? "voter" : "non-voter",
          replica.detail());
    }
    listing
        .removedVoters()
        .forEach(number -> printLine("%-3s removed, but still a voter; keep it running", number));
  }

  @Command(name = "add", description = "Register a replica and write its configuration directory.")
  void addReplica(@Mixin ReplicaEnrollment enrollment, @Mixin ClientOptions options)
      throws IOException, InterruptedException {
    enrollReplica(enrollment, options);
  }

  @Command(name = "remove", description = "Remove a replica, and wait until it no longer votes.")
  void removeReplica(@Parameters(paramLabel = "NUMBER") int number, @Mixin ClientOptions options)
      throws IOException, InterruptedException {
    ApiClient ledger = options.createClient();
    if (!fetchListing(ledger).removedVoters().contains(number)) {
      ledger.sendRequest("DELETE", "/v1/replicas/" + number, null);
    }
    waitForListing(
        options,
        listing ->
            findReplica(listing, number).isEmpty() && !listing.removedVoters().contains(number));
    printLine(
        "Removed replica %s. Stop it and delete its directories; they hold the CA key.", number);
  }

  @Command(
      name = "replace",
      description = "Add a replica, wait until it votes, and remove replica NUMBER.")
  void replaceReplica(
      @Parameters(paramLabel = "NUMBER") int number,
      @Mixin ReplicaEnrollment enrollment,
      @Mixin ClientOptions options)
      throws IOException, InterruptedException {
    ReplicaView.Listing before = fetchListing(options.createClient());
    Optional<ReplicaView> replaced = findReplica(before, number);
    if (replaced.isEmpty() && !before.removedVoters().contains(number)) {
      throw new IllegalArgumentException(
          "replica " + number + " does not exist; see 'treeplan replica list'");
    }
    if (replaced
        .map(ReplicaView::apiAddress)
        .equals(Optional.of(enrollment.getAddresses().apiAddress().toString()))) {
      throw new IllegalArgumentException(
          "--address is that of replica "
              + number
              + "; to replace only its disk, start it with an empty data directory");
    }
    int added = enrollReplica(enrollment, options);
    printLine("Waiting until replica %s votes.", added);
    waitForListing(
        options,
        listing ->
            findReplica(listing, added)
                .map(replica -> replica.voter() && replica.detail().isEmpty())
                .orElseThrow(
                    () -> new IllegalArgumentException("replica " + added + " has been removed")));
    removeReplica(number, options);
  }

  private int enrollReplica(ReplicaEnrollment enrollment, ClientOptions options)
      throws IOException, InterruptedException {
    int number = enrollment.addReplica(options.getDirectory());
    printLine(
        "Added replica %s. It votes once it has caught up.%nStart it with: treeplan ledger --config %s",
        number, enrollment.getOutputDirectory());
    return number;
  }

  /** Waits through outages of the ledger. */
  private static void waitForListing(
      ClientOptions options, Predicate<ReplicaView.Listing> condition) throws InterruptedException {
    while (true) {
      try {
        if (condition.test(fetchListing(options.createClient()))) {
          return;
        }
      } catch (IOException e) {
        System.err.println("treeplan: " + e.getMessage() + "; still waiting");
      }
      Thread.sleep(POLL_INTERVAL_MILLIS);
    }
  }

  static Optional<ReplicaView> findReplica(ApiClient ledger, int number)
      throws IOException, InterruptedException {
    return findReplica(fetchListing(ledger), number);
  }

  private static Optional<ReplicaView> findReplica(ReplicaView.Listing listing, int number) {
    return listing.replicas().stream().filter(replica -> replica.number() == number).findAny();
  }

  private static ReplicaView.Listing fetchListing(ApiClient ledger)
      throws IOException, InterruptedException {
    return ledger.sendJson("GET", "/v1/replicas", null, ReplicaView.Listing.class);
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private void printLine(String format, Object... arguments) {
    PrintWriter output = spec.commandLine().getOut();
    output.println(format.formatted(arguments).stripTrailing());
    output.flush();
  }
}
