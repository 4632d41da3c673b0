package io.tidemark.simulation;

import static io.tidemark.types.SqlState.CANNOT_CONNECT_NOW;
import static io.tidemark.types.SqlState.DUPLICATE_TABLE;
import static io.tidemark.types.SqlState.OBJECT_IN_USE;
import static io.tidemark.types.SqlState.QUERY_CANCELED;
import static io.tidemark.types.SqlState.SERIALIZATION_FAILURE;
import static io.tidemark.types.SqlState.SNAPSHOT_TOO_OLD;
import static io.tidemark.types.SqlState.STATEMENT_COMPLETION_UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fakes.Simulation;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.router.Snapshot;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Producers, readers, writers and an administrator, all at work at once on random gateways. */
final class Clients {
  private final Simulation simulation;
  private final SimulatedCluster cluster;
  private final Bank bank;
  private final Referee referee;
  private final BooleanSupplier wasDiskFullLately;
  private final List<Long> pins = new ArrayList<>();
  private long auditedEpoch;
  private long nextNote;
  private boolean stopped;

  Clients(
      Simulation simulation,
      SimulatedCluster cluster,
      Bank bank,
      Referee referee,
      BooleanSupplier wasDiskFullLately) {
    this.wasDiskFullLately = wasDiskFullLately;
    this.simulation = simulation;
    this.cluster = cluster;
    this.bank = bank;
    this.referee = referee;
  }

  /** Starts all clients. The schema and the counter's row must exist as of the given epoch. */
  void start(long firstEpoch) {
    auditedEpoch = firstEpoch - 1;
    every(
        20, () -> bank.logs.values().forEach(log -> log.append(simulation.random(), wallMillis())));
    every(9000, () -> bank.logs.get("cheques").addPartition());
    withSession(25, this::confirmEpoch);
    withSession(600, this::readLatest);
    withSession(3000, this::readInLongTransaction);
    withSession(
        300,
        session ->
            referee.noteSent(
                nextNote,
                session.write("INSERT INTO notes VALUES ($1)", nextNote++),
                this::isRefusalForFullDisk));
    withSession(
        300,
        session ->
            referee.incrementSent(session.write("UPDATE counter SET n = n + 1 WHERE id = $1", 1)));
    withSession(5000, this::pin);
    withSession(2000, this::readSomePin);
    withSession(3000, this::buildOrDropView);
    withSession(2500, this::replaceView);
    withSession(2000, this::migrate);
    Evolutions evolutions = new Evolutions(simulation.random());
    withSession(
        1500,
        session ->
            referee.allowOnly(
                evolutions.evolve(session),
                CANNOT_CONNECT_NOW,
                STATEMENT_COMPLETION_UNKNOWN,
                OBJECT_IN_USE,
                SERIALIZATION_FAILURE));
    simulation.afterEveryStep(this::auditNewEpoch);
  }

  void stop() {
    stopped = true;
  }

  List<Long> pins() {
    return pins;
  }

  CompletableFuture<Void> readPin(Session session, long epoch) {
    return session
        .cluster()
        .pinned(epoch)
        .thenCompose(snapshot -> {
          assertThat(snapshot.epoch()).isEqualTo(epoch);
          return readAll(session, snapshot, Referee.Floor.NONE);
        });
  }

  /** Reads all at an epoch where no view may be refused because its sources are apart. */
  CompletableFuture<Void> readServed(Session session, Snapshot snapshot, Referee.Floor floor) {
    assertThat(snapshot.errors()).noneMatch(RelationStatus.Skewed.class::isInstance);
    return readAll(session, snapshot, floor);
  }

  CompletableFuture<Void> readAll(Session session, Snapshot snapshot, Referee.Floor floor) {
    Snapshot.Hold hold = snapshot.hold();
    SortedMap<String, CompletableFuture<List<String>>> reads = new TreeMap<>();
    bank.queries(snapshot.catalog())
        .forEach(query -> reads.put(query, session.audit(query, snapshot)));
    return CompletableFuture.allOf(reads.values().toArray(CompletableFuture<?>[]::new))
        .whenComplete((_, _) -> hold.close())
        .thenRun(() ->
            referee.read(
                floor,
                snapshot,
                reads.entrySet().stream()
                    .collect(Collectors.toMap(Map.Entry::getKey, read -> read.getValue().join()))));
  }

  /** Reads every epoch in full as soon as any gateway hears of it, without a lease to hold it. */
  private void auditNewEpoch() {
    Session session =
        cluster.sessionOn(simulation.nodes().get((int) (auditedEpoch % simulation.nodes().size())));
    if (session == null) {
      session =
          simulation.nodes().stream()
              .map(cluster::sessionOn)
              .filter(Objects::nonNull)
              .findFirst()
              .orElse(null);
    }
    try {
      Snapshot newest = session == null ? null : session.cluster().newest();
      if (newest != null && newest.epoch() > auditedEpoch) {
        auditedEpoch = newest.epoch();
        referee.allowOnly(
            readAll(session, newest, Referee.Floor.NONE), CANNOT_CONNECT_NOW, SNAPSHOT_TOO_OLD);
      }
    } catch (SqlException starting) {
      assertThat(starting.state()).isEqualTo(CANNOT_CONNECT_NOW);
    }
  }

  private CompletableFuture<Snapshot> latest(Session session, Referee.Floor floor) {
    return session
        .latest()
        .thenApply(snapshot -> {
          referee.served(floor, snapshot.epoch());
          return snapshot;
        });
  }

  private void confirmEpoch(Session session) {
    referee.allowOnly(latest(session, referee.floor()), CANNOT_CONNECT_NOW);
  }

  private void readLatest(Session session) {
    Referee.Floor floor = referee.floor();
    referee.allowOnly(
        latest(session, floor).thenCompose(snapshot -> readAll(session, snapshot, floor)),
        CANNOT_CONNECT_NOW);
  }

  private void readInLongTransaction(Session session) {
    Referee.Floor floor = referee.floor();
    referee.allowOnly(
        latest(session, floor)
            .thenCompose(snapshot -> {
              Snapshot.Hold hold = snapshot.hold();
              CompletableFuture<Void> later = new CompletableFuture<>();
              simulation.schedule(
                  Duration.ofSeconds(simulation.random().nextInt(2, 12)),
                  () -> later.complete(null));
              return later
                  .thenCompose(_ -> readAll(session, snapshot, floor))
                  .whenComplete((_, _) -> hold.close());
            }),
        CANNOT_CONNECT_NOW);
  }

  private void pin(Session session) {
    referee.allowOnly(
        excusingFullDisk(
            session
                .latest()
                .thenCompose(
                    snapshot -> session.pin(snapshot).thenRun(() -> pins.add(snapshot.epoch())))),
        CANNOT_CONNECT_NOW);
  }

  <T> CompletableFuture<T> excusingFullDisk(CompletableFuture<T> operation) {
    return operation.exceptionallyCompose(failure ->
        isRefusalForFullDisk(failure)
            ? CompletableFuture.completedFuture(null)
            : CompletableFuture.failedFuture(failure));
  }

  private boolean isRefusalForFullDisk(Throwable failure) {
    return failure.getCause() instanceof SqlException e
        && e.state() == SqlState.INSUFFICIENT_RESOURCES
        && wasDiskFullLately.getAsBoolean();
  }

  private void readSomePin(Session session) {
    if (!pins.isEmpty()) {
      referee.allowOnly(
          readPin(session, pins.get(simulation.random().nextInt(pins.size()))), CANNOT_CONNECT_NOW);
    }
  }

  private void buildOrDropView(Session session) {
    String sql =
        simulation.random().nextInt(3) == 0
            ? "DROP MATERIALIZED VIEW IF EXISTS payers"
            : Bank.LATE_VIEW;
    referee.allowOnly(
        session.define(sql),
        CANNOT_CONNECT_NOW,
        STATEMENT_COMPLETION_UNKNOWN,
        DUPLICATE_TABLE,
        QUERY_CANCELED);
  }

  private void migrate(Session session) {
    referee.allowOnly(
        excusingFullDisk(
            referee.migrations.migrate(
                session, simulation.random().nextInt(4) == 0, perhapsCancel())),
        CANNOT_CONNECT_NOW,
        STATEMENT_COMPLETION_UNKNOWN,
        QUERY_CANCELED,
        SERIALIZATION_FAILURE,
        DUPLICATE_TABLE,
        SqlState.UNIQUE_VIOLATION);
  }

  private CompletableFuture<?> perhapsCancel() {
    CompletableFuture<Boolean> cancel = new CompletableFuture<>();
    if (simulation.random().nextInt(3) == 0) {
      simulation.schedule(
          Duration.ofMillis(simulation.random().nextInt(1500)), () -> cancel.complete(true));
    }
    return cancel;
  }

  private void replaceView(Session session) {
    referee.allowOnly(
        referee.versions.replace(session, perhapsCancel()),
        CANNOT_CONNECT_NOW,
        STATEMENT_COMPLETION_UNKNOWN,
        QUERY_CANCELED,
        OBJECT_IN_USE,
        SERIALIZATION_FAILURE);
  }

  private long wallMillis() {
    return Instant.parse("2026-01-01T00:00:00Z").plus(simulation.now()).toEpochMilli();
  }

  void withSession(int meanMillis, Consumer<Session> action) {
    every(meanMillis, () -> Optional.ofNullable(cluster.anySession()).ifPresent(action));
  }

  private void every(int meanMillis, Runnable action) {
    simulation.schedule(
        Duration.ofMillis(1 + simulation.random().nextInt(2 * meanMillis)),
        () -> {
          if (!stopped) {
            action.run();
            every(meanMillis, action);
          }
        });
  }
}
