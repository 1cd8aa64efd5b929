package org.treeplan.node.ledgerapi;

import io.javalin.config.RoutesConfig;
import io.javalin.http.Context;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.treeplan.node.config.ClusterConfig;
import org.treeplan.node.http.Requests;
import org.treeplan.node.raft.ReplicaHealth;
import org.treeplan.protocol.ledger.Ledger;
import org.treeplan.protocol.registry.ApiCredential.Role;
import org.treeplan.protocol.registry.Registry;
import org.treeplan.protocol.registry.RegistryCommand;
import org.treeplan.protocol.registry.ReplicaRecord;
import org.treeplan.protocol.registry.ReplicaSet;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.runtime.RefusedException.Reason;

/**
 * The routes that list, add and remove replicas. They change the registry, and the Raft leader then
 * changes the voters.
 */
final class ReplicaRoutes {
  private final Ledger ledger;
  private final RegistryAccess access;
  private final ClusterConfig cluster;
  private final int localNumber;
  private final Supplier<CompletableFuture<List<ReplicaHealth>>> pollHealth;

  ReplicaRoutes(
      Ledger ledger,
      ClusterConfig cluster,
      int localNumber,
      Supplier<CompletableFuture<List<ReplicaHealth>>> pollHealth) {
    this.ledger = ledger;
    this.access = new RegistryAccess(ledger);
    this.cluster = cluster;
    this.localNumber = localNumber;
    this.pollHealth = pollHealth;
  }

  void registerRoutes(RoutesConfig routes) {
    routes.get("/v1/replicas", this::listReplicas);
    routes.post("/v1/replicas", access.createOperatorHandler(this::addReplica));
    routes.delete("/v1/replicas/{number}", access.createOperatorHandler(this::removeReplica));
  }

  private ReplicaSet getReplicaSet(Registry registry) {
    return registry.getReplicaSet().orElse(cluster.listReplicaRecords());
  }

  /** Needs no quorum, because its purpose is to diagnose the loss of one. */
  private void listReplicas(Context context) {
    Requests.sendJson(
        context,
        new LedgerAccess(ledger)
            .readWithLocalFallback(
                context,
                Role.READ_ONLY,
                state -> true,
                state -> state.readRegistry(this::getReplicaSet))
            .thenCompose(
                set ->
                    pollHealth.get().thenApply(healths -> createListing(healths, set.replicas()))));
  }

  private ReplicaView.Listing createListing(
      List<ReplicaHealth> healths, List<ReplicaRecord> replicas) {
    Reason.UNAVAILABLE.require(
        healths.stream()
            .anyMatch(
                health ->
                    health.index() == localNumber && (health.isVoter() || health.isServing())),
        "replica %d is no voter, so its list of replicas may be outdated; ask another replica",
        localNumber);
    return ReplicaView.createListing(healths, replicas);
  }

  /** A replica that is already listed with the same addresses keeps its number. */
  private CompletableFuture<NewReplica> addReplica(Context context) {
    ClusterConfig.Replica request = Requests.readJson(context, ClusterConfig.Replica.class);
    Reason.INVALID.require(request.number() == null, "number is assigned by the ledger; omit it");
    try {
      request.requireDialableHosts();
    } catch (IllegalArgumentException e) {
      throw new RefusedException(Reason.INVALID, String.valueOf(e.getMessage()));
    }
    return access
        .commitRequest(context, registry -> createAddition(getReplicaSet(registry), request))
        .thenCompose(
            added ->
                access.readRegistry(
                    registry -> describeAddition(getReplicaSet(registry), request)));
  }

  private static RegistryCommand createAddition(ReplicaSet set, ClusterConfig.Replica request) {
    return new RegistryCommand.ChangeReplicas(
        set.replicas(),
        set.replicas().stream().anyMatch(replica -> hasAddresses(replica, request))
            ? set.replicas()
            : Stream.concat(set.replicas().stream(), Stream.of(request.toRecord(set.nextNumber())))
                .toList());
  }

  private NewReplica describeAddition(ReplicaSet set, ClusterConfig.Replica request) {
    return set.replicas().stream()
        .filter(replica -> hasAddresses(replica, request))
        .findAny()
        .map(replica -> new NewReplica(replica.number(), cluster.withReplicas(set.replicas())))
        .orElseThrow(
            () ->
                new RefusedException(Reason.CONFLICT, "the added replica has been removed again"));
  }

  private static boolean hasAddresses(ReplicaRecord replica, ClusterConfig.Replica request) {
    return replica.equals(request.toRecord(replica.number()));
  }

  private CompletableFuture<?> removeReplica(Context context) {
    String number = context.pathParam("number");
    WriteRequest write = access.createWrite(context);
    return pollHealth
        .get()
        .thenCompose(
            healths ->
                write.commitRegistry(
                    registry -> createRemoval(getReplicaSet(registry), number, healths)))
        .thenApply(done -> Map.of());
  }

  private static RegistryCommand createRemoval(
      ReplicaSet set, String number, List<ReplicaHealth> healths) {
    List<ReplicaRecord> next =
        set.replicas().stream()
            .filter(replica -> !Integer.toString(replica.number()).equals(number))
            .toList();
    Reason.NOT_FOUND.require(
        next.size() < set.replicas().size(), "replica %s does not exist", number);
    long runningCount =
        healths.stream()
            .filter(health -> health.isRunningRaft() && health.isVoter())
            .filter(health -> next.stream().anyMatch(replica -> replica.number() == health.index()))
            .count();
    boolean isVoter =
        healths.stream()
            .anyMatch(
                health -> health.isVoter() && Integer.toString(health.index()).equals(number));
    Reason.CONFLICT.require(
        next.isEmpty() || !isVoter || 2 * runningCount > next.size(),
        "only %d of the other %d replicas are running voters, expected a majority; start or remove the others first",
        runningCount,
        next.size());
    return new RegistryCommand.ChangeReplicas(set.replicas(), next);
  }
}
