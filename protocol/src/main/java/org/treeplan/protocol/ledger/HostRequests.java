package org.treeplan.protocol.ledger;

import static org.treeplan.protocol.runtime.RefusedException.Reason.FORBIDDEN;
import static org.treeplan.protocol.runtime.RefusedException.Reason.INVALID;

import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.treeplan.core.plan.Aggregate;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.authority.DropReason;
import org.treeplan.protocol.authority.Grant;
import org.treeplan.protocol.member.BackupContent;
import org.treeplan.protocol.message.Command;
import org.treeplan.protocol.message.Message;
import org.treeplan.protocol.message.Query;
import org.treeplan.protocol.message.Reply;
import org.treeplan.protocol.message.Request;
import org.treeplan.protocol.registry.AgentRecord;
import org.treeplan.protocol.registry.Registry;
import org.treeplan.protocol.run.Conversion;
import org.treeplan.protocol.run.OwnZones;
import org.treeplan.protocol.run.Round;
import org.treeplan.protocol.run.RunPhase;
import org.treeplan.protocol.run.RunSpec;
import org.treeplan.protocol.runtime.LruCache;
import org.treeplan.protocol.runtime.Peers;
import org.treeplan.protocol.runtime.RefusedException;
import org.treeplan.protocol.token.Token;
import org.treeplan.protocol.token.TokenTable;
import org.treeplan.protocol.topology.Roster;
import org.treeplan.protocol.topology.RosterIndex;
import org.treeplan.protocol.topology.ZoneIndex;

/** Authorizes and serves the requests of hosts. A host can act only for its own agents. */
final class HostRequests {
  private static final int MAX_BACKUP_BYTES =
      BackupContent.MAX_HOME_STATE_BYTES + 3 * Integer.BYTES * PlanSet.MAX_SLOT_COUNT;
  private static final int MAX_NAME_LENGTH = 256;

  /** About five times what loading takes, so that no host can keep the disk busy. */
  private static final long PAUSE_NANOS_PER_LOADED_BYTE = 25;

  private record RunIndex(Roster compactRoster, ZoneIndex zones) {}

  private final LruCache<Long, RunIndex> indexesByRun =
      new LruCache<>(RunCatalog.MAX_COORDINATED_RUNS);
  private final QueryBarrier barrier;
  private final LedgerState state;
  private final BackupQueue backupQueue;
  private final ReplicaEnvironment environment;
  private long nextLoadNanos = Long.MIN_VALUE;

  HostRequests(ReplicaEnvironment environment) {
    this.environment = environment;
    Ledger ledger = environment.ledger();
    barrier = new QueryBarrier(environment.scheduler(), ledger);
    state = ledger.getLocalState();

    backupQueue = new BackupQueue(environment.scheduler(), ledger::execute);
  }

  CompletableFuture<Reply> serveRequest(int host, Request request) {
    Optional<Reply> refusal = checkSize(host, request);
    if (refusal.isPresent()) {
      return CompletableFuture.completedFuture(refusal.get());
    }
    if (request instanceof Query query) {
      return readState(query, () -> answerQuery(host, query));
    }
    if (request instanceof Command.StoreFloor floor && floor.host() == host) {
      return environment.ledger().execute(floor);
    }
    if (!(request instanceof Command.StoreBackups store)
        || store.backups().stream()
            .anyMatch(backup -> backup.ciphertext().length > MAX_BACKUP_BYTES)) {
      environment.drops().recordDrop(DropReason.WRONG_SENDER);
      return CompletableFuture.completedFuture(
          new Reply.Refused(
              FORBIDDEN, "a host may not send this " + request.getClass().getSimpleName()));
    }
    return readLocalFirst(() -> authorizeBackups(host, store))
        .thenComposeAsync(backupQueue::submitCommand, environment.scheduler());
  }

  /** Serves a query that {@link Query#canBeGrouped}. */
  CompletableFuture<Message.GroupReply> serveGroup(List<Message.Caller> callers, Query query) {
    return checkSize(callers.get(0).host(), query)
        .map(refusal -> CompletableFuture.completedFuture(repeatReply(refusal, callers)))
        .orElseGet(
            () ->
                readState(
                    query,
                    () -> state.readRegistry(registry -> answerGroup(callers, query, registry))));
  }

  /** Addresses a {@code reply} without rows to all {@code callers}. */
  static Message.GroupReply repeatReply(Reply reply, List<Message.Caller> callers) {
    return new Message.GroupReply(
        reply,
        callers.stream().map(caller -> new Message.Recipient(caller, 0, new int[0])).toList());
  }

  private Message.GroupReply answerGroup(
      List<Message.Caller> callers, Query query, Registry registry) {
    int[] hosts = callers.stream().mapToInt(Message.Caller::host).toArray();
    Reply reply = state.readRuns(runs -> answerSharedQuery(hosts, query, runs));
    int[] numbers = state.readRuns(runs -> listRowAgents(reply, runs));
    List<Message.Recipient> recipients = new ArrayList<>();
    int end = 0;
    for (Message.Caller caller : callers) {
      int start = end;
      while (end < numbers.length && registry.getHostNumber(numbers[end]) == caller.host()) {
        end++;
      }
      recipients.add(
          new Message.Recipient(
              caller,
              end - start,
              end == start ? new int[0] : registry.getFallbackWatts(numbers[start])));
    }
    return new Message.GroupReply(reply, recipients);
  }

  private static int[] listRowAgents(Reply reply, RunCatalog runs) {
    if (reply instanceof Reply.Spec definition) {
      return Arrays.stream(definition.indexes())
          .map(runs.getByKey(definition.spec().key()).getRosterIndex()::getAgentNumber)
          .toArray();
    }
    return reply instanceof Reply.Tokens tokens ? tokens.agents() : new int[0];
  }

  private Optional<Reply> checkSize(int host, Request request) {
    int maxCount = getMaxItemCount(host, request);
    return countItems(request) > maxCount
        ? Optional.of(
            new Reply.Refused(INVALID, "the request exceeds the limit of " + maxCount + " items"))
        : Optional.empty();
  }

  private <T> CompletableFuture<T> readState(Query query, Supplier<T> reader) {
    return query instanceof Query.Linearizable && !isClosedLocally(query)
        ? readLatest(reader)
        : readLocalFirst(reader);
  }

  private <T> CompletableFuture<T> readLatest(Supplier<T> reader) {
    return barrier
        .awaitLatestState()
        .thenCompose(unused -> PageFault.submitQuery(reader, environment.scheduler()));
  }

  /** A barrier would wait for the backups that the first homes send once they have the round. */
  private boolean isClosedLocally(Query query) {
    return query instanceof Query.GetTokens tokens
        && environment.ledger().hasCaughtUp()
        && state.readRuns(
            runs ->
                tokens
                    .closedRun()
                    .flatMap(runs::findByKey)
                    .filter(RunRecord::isClosed)
                    .isPresent());
  }

  /** A pending request and its reply take memory in proportion to the host's own agents. */
  private int getMaxItemCount(int host, Request request) {
    if (request instanceof Query.GetTokens
        || request instanceof Query.GetJoin
        || request instanceof Query.GetRuns) {
      return MAX_NAME_LENGTH;
    }
    long agentCount =
        state.readRegistry(
            registry ->
                host >= 0 && host < registry.getHostCount()
                    ? registry.streamAgentNumbers(host).count()
                    : Integer.MAX_VALUE);
    return (int)
        (request instanceof Query ? Math.min(agentCount, Query.MAX_LOOKUP_COUNT) : agentCount);
  }

  /** Returns the length of the list or name in {@code request}. */
  private static int countItems(Request request) {
    if (request instanceof Query.GetTokens query) {
      return query.selector().name().length();
    }
    if (request instanceof Query.GetRuns query) {
      return query.date().length();
    }
    if (request instanceof Query.GetJoin query) {
      return query.date().length();
    }
    if (request instanceof Command.StoreBackups store) {
      return store.backups().size();
    }
    if (request instanceof Query.GetAgents query) {
      return query.agents().length;
    }
    if (request instanceof Query.GetBackups query) {
      return query.agents().length;
    }
    if (request instanceof Query.GetBackupDates query) {
      return query.agents().length;
    }
    return request instanceof Query.GetHosts query ? query.hosts().length : 0;
  }

  /** A refusal may be due to a stale local state, so it counts only after a read barrier. */
  private <T> CompletableFuture<T> readLocalFirst(Supplier<T> reader) {
    try {
      return PageFault.submitQuery(reader, environment.scheduler());
    } catch (RefusedException e) {
      return readLatest(reader);
    }
  }

  private Command.StoreBackups authorizeBackups(int host, Command.StoreBackups store) {
    requireDate(store.date());
    store.backups().forEach(backup -> requireOwner(host, backup.agent()));
    return store;
  }

  private Reply answerQuery(int host, Query query) {
    return state.readRuns(
        runs -> {
          if (query.canBeGrouped()) {
            return answerSharedQuery(new int[] {host}, query, runs);
          }
          if (query instanceof Query.GetAgents agents) {
            return new Reply.Agents(
                Arrays.stream(agents.agents())
                    .mapToObj(this::getAgent)
                    .map(
                        agent ->
                            new Reply.PublicAgent(
                                agent.number(),
                                agent.publicKey(),
                                state.readRegistry(registry -> registry.isRemoved(agent.number())),
                                agent.host() == host
                                    ? state.readRegistry(
                                        registry -> registry.getMinMoversFloor(agent.number()))
                                    : 0,
                                agent.host() == host && runs.getBackups().hasAgent(agent.number())))
                    .toList());
          }

          if (query instanceof Query.GetRevokedKeys) {
            FORBIDDEN.require(!Peers.isHost(host), "only a gateway may list the revoked keys");
            return state.readRegistry(Reply.RevokedKeys::read);
          }
          if (query instanceof Query.GetHosts hosts) {
            FORBIDDEN.require(!Peers.isHost(host), "only a gateway may look up hosts");
            return new Reply.Hosts(
                state.readRegistry(
                    registry ->
                        Arrays.stream(hosts.hosts())
                            .mapToObj(registry::findHost)
                            .flatMap(Optional::stream)
                            .toList()),
                state.getFirstEnrolledHost());
          }

          if (query instanceof Query.GetJoin join) {
            requireOwner(host, join.agent());
            return runs.streamByDate(join.date())
                .filter(run -> run.getPhase() != RunPhase.ABANDONED && !run.isWithheld())
                .reduce((older, newer) -> newer)
                .map(run -> describeJoin(run, join.agent()))
                .orElse(new Reply.Done());
          }
          if (query instanceof Query.GetBackupDates dates) {
            Arrays.stream(dates.agents()).forEach(agent -> requireOwner(host, agent));
            return runs.getBackups().listDates(dates.agents());
          }
          Query.GetBackups backups = (Query.GetBackups) query;
          Arrays.stream(backups.agents()).forEach(agent -> requireOwner(host, agent));
          return new Reply.Backups(runs.getBackups().getBackups(backups.date(), backups.agents()));
        });
  }

  /** Returns a reply with the rows of all the ascending {@code hosts}. */
  private Reply answerSharedQuery(int[] hosts, Query query, RunCatalog runs) {
    if (query instanceof Query.GetTokens tokens) {
      return readTokens(hosts, tokens, runs);
    }
    if (query instanceof Query.GetSpec spec) {
      return describeRun(runs, runs.getByKey(spec.run()), hosts);
    }
    return query instanceof Query.GetRuns listing
        ? listRuns(runs, listing.date())
        : state
            .readRegistry(Reply.Gateways::read)
            .withConfiguredReplicas(
                Peers.isHost(hosts[0]) ? List.of() : environment.configuredReplicas());
  }

  private Reply describeRun(RunCatalog runs, RunRecord run, int[] hosts) {
    run.requireUnfinished();
    RunSpec spec = run.getSpec();
    Optional<RunRecord> base = spec.request().findBase().map(runs::getByKey);
    RunIndex index = getIndex(run);
    int[] numbers = listAgentNumbers(hosts, run.getRosterIndex());
    int[] indexes = Arrays.stream(numbers).map(run.getRosterIndex()::findIndex).toArray();
    int[] zoned = spec.getGrid().getZoneCount() > 1 ? indexes : new int[0];
    return new Reply.Spec(
        spec.withRequest(spec.request().toHostCopy())
            .withAgents(
                index.compactRoster(),
                spec.runGrid().toHostCopy(new OwnZones(0, new int[0], new int[0]))),
        state.getFirstEnrolledHost(),
        Grant.computeCommitment(environment.key().deriveSeedShare(spec.key())),
        indexes,
        Arrays.stream(zoned).map(index.zones()::getZone).toArray(),
        Arrays.stream(zoned).map(index.zones()::getRank).toArray(),
        base.map(result -> result.selectLatestTokens(numbers)).orElse(TokenTable.create(0)),
        runs.listRecordedKeys(spec.request().date()));
  }

  private RunIndex getIndex(RunRecord run) {
    RunSpec spec = run.getSpec();
    return indexesByRun.computeIfAbsent(
        spec.key(),
        unused -> {
          int standInCount = state.createRosterIndex(spec.roster()).getStandInCount();
          return new RunIndex(spec.roster().compactFrom(standInCount), spec.createZoneIndex());
        });
  }

  /** Returns the ascending numbers of the agents of {@code hosts} that are in {@code roster}. */
  private int[] listAgentNumbers(int[] hosts, RosterIndex roster) {
    return state.readRegistry(
        registry ->
            Arrays.stream(hosts)
                .flatMap(registry::streamAgentNumbers)
                .filter(agent -> roster.findIndex(agent) >= 0)
                .toArray());
  }

  private static void requireDate(String date) {
    try {
      LocalDate.parse(date);
    } catch (DateTimeParseException e) {
      throw new RefusedException(
          RefusedException.Reason.INVALID, "date is " + date + ", expected YYYY-MM-DD");
    }
  }

  private Reply listRuns(RunCatalog runs, String date) {
    requireDate(date);
    return new Reply.Runs(
        runs.streamByDate(date)
            .filter(run -> run.getPhase() != RunPhase.ABANDONED)
            .flatMapToLong(RunRecord::streamKeys)
            .toArray(),
        runs.findResult(date).map(run -> run.getResidentSpec().key()),
        state.getDateOrder().isLookaheadFrozen(date));
  }

  /** Refuses to read {@code run} from disk soon after another. Hosts repeat the query. */
  private void admitLoad(RunRecord run) {
    long byteCount = run.getUnloadedBytes();
    if (byteCount > 0) {
      long nowNanos = environment.scheduler().getNanoTime();
      RefusedException.Reason.UNAVAILABLE.require(
          nowNanos >= nextLoadNanos, "this replica is reading other earlier runs; retry");
      nextLoadNanos = nowNanos + byteCount * PAUSE_NANOS_PER_LOADED_BYTE;
    }
  }

  private Reply describeJoin(RunRecord run, int agent) {
    admitLoad(run);
    RunSpec spec = run.getSpec();
    int index = run.getRosterIndex().findIndex(agent);
    long nowMillis = environment.wallClockMillis().getAsLong();
    return new Reply.Join(
        spec.key(),
        spec.openedAtMillis(),
        run.hasStarted(nowMillis),
        run.hasGateClosed(nowMillis),
        index >= 0 && !run.isClosed(),
        Optional.of(run.selectLatestTokens(new int[] {agent}).get(0)).filter(Token::isJoined),
        spec.request().getFirstRun(spec.key()));
  }

  private Reply readTokens(int[] hosts, Query.GetTokens query, RunCatalog runs) {
    Query.RoundSelector selector = query.selector();
    RunRecord run =
        selector.byDate() ? runs.getByDate(selector.name()) : runs.getById(selector.name());
    if (selector.round().isPresent() && run.hasEarlierRounds()) {
      admitLoad(run);
    }
    Round round = run.getRoundWithTokens(selector.round());
    if (round.isFinal() && query.cachedRun().equals(Optional.of(run.getResidentSpec().key()))) {
      return new Reply.Done();
    }
    admitLoad(run);
    RunSpec spec = run.getSpec();
    RosterIndex roster = run.getRosterIndex();
    int[] numbers = listAgentNumbers(hosts, roster);
    int[] indexes = Arrays.stream(numbers).map(roster::findIndex).toArray();
    TokenTable tokens = run.getTokens(round, indexes);
    return new Reply.Tokens(
        spec.key(),
        spec.id(),
        spec.request().toHostCopy(),
        round.number(),
        round.isFinal(),
        numbers,
        state.readRegistry(
            registry ->
                Arrays.stream(numbers)
                    .mapToLong(number -> registry.getDailyWattHours(number, spec.request().date()))
                    .toArray()),
        tokens,
        spec.openedAtMillis(),
        Aggregate.getWatts(round.total()),
        round.isFinal() || (run.isClosed() && selector.round().isEmpty()),
        selectRows(numbers, agent -> runs.getBackups().hasBackup(run, agent)),
        numbers.length == 0 ? new int[0] : getAgent(numbers[0]).fallbackWatts(),
        Aggregate.getWatts(run.getFirstTotal()),
        selectRows(indexes, index -> spec.isDayOnly(spec.getZone(index))),
        Arrays.stream(numbers).map(run.getProfiles()::getFirstCountedSlot).toArray(),
        state.getDateOrder().isLookaheadFrozen(spec.request().date()),
        run.findConversion().flatMap(Conversion::archive).map(all -> all.selectRows(indexes)));
  }

  private static BitSet selectRows(int[] values, IntPredicate filter) {
    return IntStream.range(0, values.length)
        .filter(row -> filter.test(values[row]))
        .collect(BitSet::new, BitSet::set, BitSet::or);
  }

  private AgentRecord getAgent(int number) {
    return state.readRegistry(registry -> registry.getAgent(number));
  }

  private void requireOwner(int host, int agent) {
    FORBIDDEN.require(
        state.readRegistry(registry -> registry.getHostNumber(agent)) == host,
        "agent %d is not on host %d",
        agent,
        host);
  }
}
