package io.tidemark.bench.marrowgate;

import static java.util.Objects.requireNonNull;

import io.tidemark.bench.backup.Backup;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The options of the main job, for any command that runs it. */
public final class MainJob {
  private static final int MAX_KEYS = 100_000_000;

  @Mixin private LoadOptions load = new LoadOptions();
  @Mixin private TestbedOptions where = new TestbedOptions();

  @Spec(Spec.Target.MIXEE)
  private @Nullable CommandSpec spec;

  /** Runs the job, prints its figures, and returns whether all answers and copies were right. */
  public boolean run(Scenario scenario) throws Exception {
    require(load.rate > 0 && load.seconds > 0, "--rate and --seconds must be positive");
    require(load.connections > 0 && where.nodes > 0, "--connections and --nodes must be positive");
    require(
        where.serving >= 0 && where.servingCores >= 0,
        "--serving and --serving-cores cannot be negative");
    require(
        where.servingCores == 0 || (where.serving > 0 && where.engineCores > 0),
        "--serving-cores needs --serving and --engine-cores");
    require(load.keys > 0 && load.keys <= MAX_KEYS, "--keys must lie between 1 and " + MAX_KEYS);
    require(
        LongStream.of(
                load.queriesPerSecond(),
                load.dashboardsPerSecond(),
                load.warmupSeconds,
                load.backlog,
                load.retryMillis,
                load.retentionSeconds,
                load.patienceSeconds,
                where.engineCores)
            .allMatch(value -> value >= 0),
        "no count or duration may be negative");
    require(!load.nested || !load.untidy, "--nested and --untidy exclude each other");
    require(!load.generator || load.backlog == 0, "--backlog needs Kafka");
    require(load.start == null || load.backlog == 0, "--start and --backlog exclude each other");
    require(
        !load.beside || (load.start != null && !isLocal()),
        "--beside needs --start and --gateways");
    require(
        where.backup == null || (isLocal() && !load.generator),
        "--backup goes with neither --gateways nor --generator");
    require(!load.drill || load.pinSeconds == 0, "--drill and --pin exclude each other");
    require(!load.transfers || !load.beside, "--transfers and --beside exclude each other");
    load.transfers |= where.backup != null;
    where.needsKafka = !load.generator && !load.beside;
    try (Testbed testbed = new Testbed(where)) {
      System.out.printf("Seed %d; logs in %s%n", load.seed, testbed.dir());
      double readNanosBefore = Machine.randomReadNanos();
      Run run = new Run(load, testbed, scenario);
      testbed.start(run::createTopics);
      testbed.startBackupStore();
      testbed.cluster().ifPresent(scenario::clusterStarted);
      testbed.harness().ifPresent(scenario::harnessed);
      Outcome outcome = run.call();
      String machine =
          Report.format(
              "%s; a random read of 1 GiB took %.0f ns before and %.0f ns after",
              Machine.cpu(), readNanosBefore, Machine.randomReadNanos());
      new Report(load, where, machine, testbed.startUp(), outcome)
          .lines(scenario)
          .forEach(System.out::println);
      boolean faultsUnknown =
          scenario.expectsFaults() && (!isLocal() || scenario.leavesFaultsToOperator());
      return (testbed.judgeCopies() || faultsUnknown)
          && outcome.verdict().wrong() == 0
          && outcome.verdict().unchecked().isEmpty();
    }
  }

  public boolean hasServingNodes() {
    return where.serving > 0;
  }

  /** Returns whether the job starts a cluster itself. */
  public boolean isLocal() {
    return where.gateways.isEmpty();
  }

  /** Returns the seconds that follow the warm-up. */
  public int seconds() {
    return load.seconds;
  }

  /** Lengthens the run if it is shorter. */
  public void lastAtLeast(int seconds) {
    load.seconds = Math.max(load.seconds, seconds);
  }

  public void nodesAtLeast(int nodes) {
    where.nodes = Math.max(where.nodes, nodes);
  }

  public void harness(Harness.Reach reach) {
    where.harness = reach;
  }

  /** Lengthens the warm-up if it is shorter. */
  public void warmUpAtLeast(int seconds) {
    load.warmupSeconds = Math.max(load.warmupSeconds, seconds);
  }

  /** Adds the dashboards with this many queries a second, unless the options name a rate. */
  public void addDashboards(long queriesPerSecond) {
    if (load.dashboards == null) {
      load.dashboards = queriesPerSecond;
    }
  }

  /** Holds no epoch open while the load runs, as a gateway's restart would lose it. */
  public void checkOnlyAtEnd() {
    load.samples = 0;
  }

  /** Adds a backup to a folder, unless the options name a store. */
  public void addBackup() {
    if (where.backup == null) {
      where.backup = Backup.Store.FOLDER;
    }
  }

  void addDrill() {
    addBackup();
    load.drill = true;
  }

  public void useGenerator() {
    load.generator = true;
  }

  public boolean usesGenerator() {
    return load.generator;
  }

  public boolean isBeside() {
    return load.beside;
  }

  public long seed() {
    return load.seed;
  }

  public long rate() {
    return load.rate;
  }

  public int warmupSeconds() {
    return load.warmupSeconds;
  }

  public int shards() {
    return where.shards;
  }

  /** Refuses the command line unless the condition holds. */
  public void require(boolean condition, String message) {
    if (!condition) {
      throw new ParameterException(requireNonNull(spec).commandLine(), message);
    }
  }
}
