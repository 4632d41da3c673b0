package io.tidemark.bench.marrowgate;

import static java.util.Objects.requireNonNull;

import io.tidemark.bench.backup.Archives;
import io.tidemark.bench.backup.Backup;
import io.tidemark.bench.backup.Transfers;
import io.tidemark.bench.check.Checker;
import io.tidemark.bench.check.HeldEpoch;
import io.tidemark.bench.check.Succession;
import io.tidemark.bench.check.Verdict;
import io.tidemark.bench.load.Answer;
import io.tidemark.bench.load.EventJson;
import io.tidemark.bench.load.EventLoad;
import io.tidemark.bench.load.EventSupply;
import io.tidemark.bench.load.ForeignEvents;
import io.tidemark.bench.load.GeneratedEvents;
import io.tidemark.bench.load.Mix;
import io.tidemark.bench.load.QueryLoad;
import io.tidemark.bench.load.QueryResults;
import io.tidemark.bench.load.Scripts;
import io.tidemark.bench.watch.Auditor;
import io.tidemark.bench.watch.EpochWatcher;
import io.tidemark.bench.watch.Offsets;
import io.tidemark.bench.watch.PageEnds;
import io.tidemark.bench.watch.Sighting;
import io.tidemark.bench.wire.Gateway;
import io.tidemark.connectors.marketplace.EventStream;
import io.tidemark.connectors.marketplace.Marketplace;
import io.tidemark.connectors.marketplace.Schedule;
import java.security.SecureRandom;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One run of the main job: load, drain, check. */
final class Run {
  private static final int PARTITIONS = 64;
  private static final int PROGRESS_SECONDS = 5;
  private static final long CAUGHT_UP_MILLIS = 500;
  private static final Duration DDL_PATIENCE = Duration.ofHours(1);
  static final Duration STANDSTILL = Duration.ofSeconds(30);

  /** What Kafka, the nodes and a backup write in about ten seconds. */
  private static final long RESERVE_BYTES_PER_RATE = 1500;

  private final LoadOptions options;
  private final Testbed testbed;
  private final Scenario scenario;
  private final List<HeldEpoch> held = new ArrayList<>();
  private final Verdict verdict = new Verdict();
  private List<Gateway> gateways = List.of();
  private @Nullable Transfers transfers;

  Run(LoadOptions options, Testbed testbed, Scenario scenario) {
    this.scenario = scenario;
    this.options = options;
    this.testbed = testbed;
  }

  /** Comes before the cluster starts, so that nothing keeps the load from it once it is ready. */
  void createTopics() {
    if (options.generator || options.beside) {
      return;
    }
    try {
      for (EventStream stream : EventStream.values()) {
        Duration retention =
            scenario.retention(stream, backlogAge().plusSeconds(options.retentionSeconds));
        EventLoad.createTopics(testbed.brokers(), List.of(stream.sqlName()), PARTITIONS, retention);
      }
    } catch (InterruptedException | ExecutionException e) {
      throw new IllegalStateException("cannot create the topics", e);
    }
  }

  Outcome call() throws SQLException, InterruptedException {
    gateways = testbed.gateways();
    if (!options.generator && !options.beside) {
      execute(options.sources(testbed.brokers()));
      for (EventStream stream : EventStream.values()) {
        execute(testbed.archives().map(store -> store.begin(stream.sqlName())).stream().toList());
      }
      if (options.backlog == 0) {
        execute(options.views());
        scenario.viewsCreated(gateways.getFirst(), testbed.brokers());
      }
    }
    execute(testbed.backup().map(Backup::definition).stream().toList());
    testbed.backup().ifPresent(backup -> backup.watch(gateways));
    if (options.transfers) {
      execute(Transfers.TABLES);
      transfers = new Transfers(gateways);
    }
    long startMillis =
        options.start == null
            ? System.currentTimeMillis() - backlogAge().toMillis()
            : options.start.toEpochMilli();
    Schedule schedule = new Schedule(startMillis, options.rate, PARTITIONS, options.hotPartition);
    Marketplace marketplace =
        scenario.shape(new Marketplace(options.seed, schedule, options.population()));
    try (EventSupply events = startEvents(marketplace);
        EpochWatcher watcher = watchFrom(startMillis)) {
      if (options.backlog > 0) {
        createViewsOverBacklog(schedule, events, watcher);
      }
      return measure(marketplace, events, watcher);
    } finally {
      for (HeldEpoch epoch : held) {
        epoch.close();
      }
    }
  }

  private Duration backlogAge() {
    return Duration.ofMillis(Math.ceilDiv(options.backlog * 1000, options.rate));
  }

  private EpochWatcher watchFrom(long startMillis) throws InterruptedException {
    Thread.sleep(Math.max(0, startMillis - System.currentTimeMillis()));
    return new EpochWatcher(gateways, PARTITIONS);
  }

  private EventSupply startEvents(Marketplace marketplace) throws SQLException {
    if (options.beside) {
      return new ForeignEvents(marketplace.schedule());
    }
    if (!options.generator) {
      return testbed
          .cpus()
          .behindQueries(() -> EventLoad.start(marketplace, testbed.brokers(), options.style()));
    }
    if (options.hotPartition || options.style() != EventJson.Style.FLAT) {
      throw new IllegalArgumentException("--hot-partition, --untidy and --nested need Kafka");
    }
    execute(Scripts.generatedSources(options.seed, marketplace));
    // Otherwise each view would first have to catch up, which at some rates it never does.
    Scripts.alterSources(gateways.getFirst(), "PAUSE");
    execute(options.views());
    Scripts.alterSources(gateways.getFirst(), "RESUME");
    return new GeneratedEvents(gateways.getFirst(), marketplace.schedule());
  }

  private void createViewsOverBacklog(Schedule schedule, EventSupply events, EpochWatcher watcher)
      throws SQLException, InterruptedException {
    while (events.behindMillis() > CAUGHT_UP_MILLIS) {
      Thread.sleep(CAUGHT_UP_MILLIS);
    }
    long startMillis = System.currentTimeMillis();
    Offsets backlog = Offsets.dueBy(schedule, startMillis);
    execute(options.views());
    if (watcher.awaitIncluding(backlog, STANDSTILL)) {
      double seconds = (System.currentTimeMillis() - startMillis) / 1e3;
      System.out.println(
          Report.format("All views took in %,d old events in %.1f s", backlog.events(), seconds));
    }
  }

  private Outcome measure(Marketplace marketplace, EventSupply events, EpochWatcher watcher)
      throws SQLException, InterruptedException {
    Schedule schedule = marketplace.schedule();
    Auditor auditor = options.beside ? null : new Auditor(gateways.reversed());
    Checks checks = new Checks(Duration.ofSeconds(options.patienceSeconds), verdict);
    QueryResults results;
    List<Tick> ticks;
    long endMillis;
    long cutMillis;
    Optional<String> backup;
    Scenario.Told told;
    try (auditor;
        PageEnds pages = options.dashboardsPerSecond() > 0 ? new PageEnds(gateways) : null;
        QueryLoad queries =
            new QueryLoad(
                pages == null
                    ? Mix.main(marketplace, options.queriesPerSecond())
                    : new Mix(
                        marketplace,
                        options.queriesPerSecond(),
                        options.dashboardsPerSecond(),
                        pages::of),
                gateways,
                options.clients(),
                options.beside ? new SecureRandom().nextLong() : options.seed,
                scenario.queries())) {
      results = queries.results();
      scenario.loadStarts(
          new Scenario.Job(
              marketplace,
              gateways,
              options.queriesPerSecond(),
              options.clients(),
              testbed.cpus()::runBehindQueries));
      queries.start(Duration.ofSeconds(options.warmupSeconds), Duration.ofSeconds(options.seconds));
      ticks = tickAway(schedule, events, watcher, queries);
      cutMillis = System.currentTimeMillis();
      endMillis = options.drill ? cutMillis : events.finish();
      if (testbed.backup().isPresent()) {
        checks.run("preparing the restore", _ -> prepareRestore());
      }
      backup = testbed.backup().map(Backup::endWatch);
      queries.finish();
      told = scenario.loadEnded();
    }
    if (testbed.archives().isPresent()) {
      try (Connection connection = gateways.getFirst().connect(DDL_PATIENCE)) {
        System.out.println(Archives.describe(connection, testbed.brokers()));
      }
    }
    checks.run("catching up", found -> drain(watcher, Offsets.dueBy(schedule, endMillis), found));
    List<Auditor.Audit> audits = auditor == null ? List.of() : auditor.audits();
    watcher.close();
    List<Sighting> sightings = watcher.sightings();
    Optional<Drill.Result> restored = Optional.empty();
    if (options.drill) {
      restored =
          checks.call("the drill", found -> drill(marketplace, sightings).underLoad(events, found));
    }
    testbed.cpus().useAllCpus();
    List<Answer> answers =
        Stream.concat(results.samples().stream(), told.answers().stream()).toList();
    List<Auditor.Audit> allAudits = Stream.concat(audits.stream(), told.audits().stream()).toList();
    checks.run(
        "the main job's check",
        found -> {
          holdLast(found);
          Succession succession = Succession.read(testbed.logs());
          found.add(Checker.check(marketplace, sightings, succession, answers, allAudits, held));
        });
    checks.run("the scenario's check", found -> scenario.check(sightings, found));
    if (backup.isPresent() && !options.drill) {
      restored =
          checks.call(
              "the restore", found -> drill(marketplace, sightings).afterLoad(cutMillis, found));
      if (restored.isPresent()) {
        checks.run(
            "the scenario's check of the restore",
            found -> scenario.checkRestored(testbed.gateways(), found));
      }
    }
    watcher.violations().forEach(verdict::addWrong);
    List<String> failures =
        Stream.concat(
                auditor == null ? Stream.empty() : auditor.failures().stream(),
                watcher.failures().stream())
            .toList();
    return new Outcome(
        schedule,
        ticks,
        ticks.subList(options.warmupSeconds, ticks.size()),
        sightings,
        results,
        audits,
        failures,
        verdict,
        backup,
        restored);
  }

  private static void drain(EpochWatcher watcher, Offsets end, Verdict verdict)
      throws InterruptedException {
    if (!watcher.awaitIncluding(end, STANDSTILL)) {
      verdict.addUnchecked("the tables stood still before they held every event");
    }
  }

  /** Holds the last epoch for the main job's check, and checks the transfers at it. */
  private void holdLast(Verdict verdict) throws SQLException {
    if (options.beside || options.drill) {
      return;
    }
    hold();
    if (transfers != null) {
      transfers.close();
      transfers.check(held.getLast(), held.getLast().offsets().epoch(), verdict);
    }
  }

  private boolean runsOutOfSpace() {
    long freeBytes = testbed.freeBytes();
    boolean isShort = freeBytes < options.rate * RESERVE_BYTES_PER_RATE;
    if (isShort) {
      System.out.printf("The load ENDS EARLY, since only %d MiB are free%n", freeBytes >> 20);
      verdict.addUnchecked("the load ended early for lack of space");
    }
    return isShort;
  }

  /** Leaves the backup at a point under load, and has Kafka keep the events that follow it. */
  private void prepareRestore() throws SQLException {
    if (!options.drill) {
      execute(List.of(Backup.PAUSE));
    }
    EventLoad.setRetention(testbed.brokers(), Duration.ofDays(1), EventStream.values());
  }

  private Drill drill(Marketplace marketplace, List<Sighting> sightings) {
    return new Drill(
        testbed, marketplace, options.dashboards != null, requireNonNull(transfers), sightings);
  }

  /** Waits through the warm-up and the measured time, and returns a tick for each second. */
  private List<Tick> tickAway(
      Schedule schedule, EventSupply events, EpochWatcher watcher, QueryLoad queries)
      throws SQLException, InterruptedException {
    QueryResults results = queries.results();
    List<Tick> ticks = new ArrayList<>();
    long startMillis = System.currentTimeMillis();
    for (int second = 0; second <= options.warmupSeconds + options.seconds; second++) {
      Thread.sleep(Math.max(0, startMillis + second * 1000L - System.currentTimeMillis()));
      if (!scenario.expectsFaults() && !testbed.deadNodes().isEmpty()) {
        throw new IllegalStateException("these node processes died: " + testbed.deadNodes());
      }
      queries.checkConnected();
      Offsets shown =
          watcher.latest().map(Sighting::offsets).orElseGet(() -> Offsets.dueBy(schedule, 0));
      long nowMillis = System.currentTimeMillis();
      long lagMillis = Math.max(0, nowMillis - shown.completeUntilMillis(schedule));
      ticks.add(
          new Tick(
              nowMillis,
              shown.events(),
              lagMillis,
              events.behindMillis(),
              results.refusals(),
              testbed.engineUsage()));
      if (second > 0 && second % PROGRESS_SECONDS == 0) {
        Tick earlier = ticks.get(second - PROGRESS_SECONDS);
        System.out.println(Report.progress(second, earlier, ticks.getLast(), results.takeRecent()));
      }
      scenario.secondPassed(second - options.warmupSeconds, schedule, watcher.sightings());
      for (int due = Collections.frequency(options.holdSeconds(), second); due > 0; due--) {
        hold();
      }
      if (second > options.warmupSeconds && (scenario.isOver() || runsOutOfSpace())) {
        options.seconds = second - options.warmupSeconds;
        queries.cutShort();
      }
    }
    return ticks;
  }

  private void hold() throws SQLException {
    held.add(HeldEpoch.open(gateways.get(held.size() % gateways.size()), PARTITIONS));
  }

  private void execute(List<String> statements) throws SQLException {
    try (Connection connection = gateways.getFirst().connect(DDL_PATIENCE);
        Statement statement = connection.createStatement()) {
      for (String sql : statements) {
        statement.execute(sql);
      }
    }
  }
}
