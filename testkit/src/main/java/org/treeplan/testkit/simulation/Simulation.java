package org.treeplan.testkit.simulation;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.treeplan.core.plan.PlanSet;
import org.treeplan.protocol.authority.DropCounter;

/** A whole cluster of real protocol nodes on one thread. Its seed determines every event. */
public final class Simulation {
  private final EventQueue events = new EventQueue();
  private final SimulatedCryptography cryptography;
  private final DropCounter drops = new DropCounter();
  private final DeviceFaultTable deviceFaults = new DeviceFaultTable();
  private final List<Observer> observers = new ArrayList<>();
  private final List<SimulatedHost> hosts = new ArrayList<>();
  private final List<SimulatedReplica> replicas = new ArrayList<>();
  private final SplittableRandom random;
  private final ClusterShape shape;
  private final int spareHostCount;
  private final Population population;
  private final AgentFaultTable agentFaults;
  private final SimulatedNetwork network;
  private final SimulatedLog log;
  private final long[] submittedAtMillis;
  private Mutation mutation = new Mutation() {};
  private long wallClockOriginMillis = Instant.parse("2030-01-01T12:00:00Z").toEpochMilli();

  /**
   * Creates a cluster whose machines are not started yet. {@code declaredWattHours} replaces the
   * energy of the generated homes.
   */
  public Simulation(long seed, ClusterShape shape, Optional<IntToLongFunction> declaredWattHours) {
    this(seed, shape, declaredWattHours, 0);
  }

  /** The last {@code spareHostCount} hosts are neither enrolled nor started with the others. */
  public Simulation(
      long seed,
      ClusterShape shape,
      Optional<IntToLongFunction> declaredWattHours,
      int spareHostCount) {
    this.spareHostCount = spareHostCount;
    this.shape = shape;
    submittedAtMillis = new long[shape.agentCount()];
    random = new SplittableRandom(seed);
    cryptography = new SimulatedCryptography(new SplittableRandom(seed));
    population =
        new Population(shape, spareHostCount, declaredWattHours, cryptography, random.split());
    agentFaults = new AgentFaultTable(events, shape.agentCount());
    network = new SimulatedNetwork(this, events, random.split(), shape);
    log = new SimulatedLog(this, events, random.split(), population.createLedgerState());
    IntStream.range(0, shape.hostCount()).forEach(host -> hosts.add(new SimulatedHost(this, host)));
    IntStream.range(0, shape.replicaCount())
        .forEach(index -> replicas.add(new SimulatedReplica(this, -1 - index)));
  }

  public void startMachines() {
    replicas.forEach(Machine::startNode);
    hosts.subList(0, hosts.size() - spareHostCount).forEach(Machine::startNode);
    log.electLeader();
  }

  /** Adds an observer, which is notified after those that were added before it. */
  public void addObserver(Observer observer) {
    observers.add(observer);
  }

  public void notifyObservers(Consumer<Observer> notification) {
    events.runChecked(() -> observers.forEach(notification));
  }

  /** Injects a defect. Must be called before {@link #startMachines}. */
  public void setMutation(Mutation mutation) {
    this.mutation = mutation;
  }

  /** Stores {@code plans} on the agent's host, as its newest version for the ISO {@code date}. */
  public void submitPlans(int agent, String date, PlanSet plans) {
    submittedAtMillis[agent] = getWallClockMillis();
    population.getSubmittedPlans().addVersion(agent, date, plans);
    hosts.get(shape.getHost(agent)).getDisk().addVersion(agent, date, plans);
    hosts.get(shape.getHost(agent)).notifyPlans(agent, date);
  }

  /** Makes {@code agent} opt out of the ISO {@code date}, or in again. */
  public void setOptedOut(int agent, String date, boolean isOptedOut) {
    submittedAtMillis[agent] = getWallClockMillis();
    population.recordOptOut(agent, date);
    getHost(agent).getDisk().setOptedOut(agent, date, isOptedOut);
    getHost(agent).notifyPlans(agent, date);
  }

  /** Starts a spare {@code host}. Its agents must have been enrolled. */
  public void startHost(int host) {
    hosts.get(host).startNode();
  }

  /** Returns the time of the latest submission of {@code agent}, or 0. */
  public long getSubmittedAtMillis(int agent) {
    return submittedAtMillis[agent];
  }

  /** Returns the true time of day, from which each replica's clock differs by its skew. */
  public long getWallClockMillis() {
    return wallClockOriginMillis + events.getNanos() / EventQueue.MILLISECOND;
  }

  /** Steps all wall clocks forward, which skips idle time without simulating its timers. */
  public void advanceWallClock(Duration step) {
    wallClockOriginMillis += step.toMillis();
  }

  public Machine getMachine(int peer) {
    return peer < 0 ? replicas.get(-1 - peer) : hosts.get(peer);
  }

  public SimulatedHost getHost(int agent) {
    return hosts.get(shape.getHost(agent));
  }

  public List<SimulatedHost> getHosts() {
    return hosts;
  }

  public List<SimulatedReplica> getReplicas() {
    return replicas;
  }

  public EventQueue getEvents() {
    return events;
  }

  public SplittableRandom getRandom() {
    return random;
  }

  public ClusterShape getShape() {
    return shape;
  }

  public Population getPopulation() {
    return population;
  }

  public AgentFaultTable getAgentFaults() {
    return agentFaults;
  }

  public DeviceFaultTable getDeviceFaults() {
    return deviceFaults;
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  public SimulatedLog getLog() {
    return log;
  }

  public SimulatedCryptography getCryptography() {
    return cryptography;
  }

  /** Returns the dropped messages of all machines. */
  public DropCounter getDrops() {
    return drops;
  }

  Mutation getMutation() {
    return mutation;
  }
}
