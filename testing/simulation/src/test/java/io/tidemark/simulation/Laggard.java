package io.tidemark.simulation;

import static io.tidemark.types.SqlState.CANNOT_CONNECT_NOW;
import static io.tidemark.types.SqlState.STATEMENT_COMPLETION_UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.state.WorkLeft;
import io.tidemark.protocol.Command;
import io.tidemark.router.Snapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** A view that falls behind again and again, and clients that pin epochs beside it. */
final class Laggard {
  private static final int DIALS = 400;
  private static final int NOTCHES = 4000;

  static final List<String> SCHEMA =
      List.of(
          "CREATE TABLE dials (id BIGINT PRIMARY KEY, k BIGINT, turns BIGINT)",
          "CREATE TABLE notches (id BIGINT PRIMARY KEY, k BIGINT)",
          """
          CREATE MATERIALIZED VIEW lagging AS SELECT sum(turns) AS turns, sum(cheques) AS cheques FROM (
            SELECT turns, 0 AS cheques FROM dials d JOIN notches n ON d.k = n.k AND d.id + n.id > 0
            UNION ALL SELECT 0, 1 FROM cheques) AS parts\
          """);

  /** Their parameter must be 0. */
  static final List<String> ROWS =
      List.of(
          "INSERT INTO dials SELECT id, $1, 0 FROM generate_series(1, %d) id".formatted(DIALS),
          "INSERT INTO notches SELECT id, $1 FROM generate_series(1, %d) id".formatted(NOTCHES));

  /** A pin for a backup or a subscription is not whole, and need not read a view that is behind. */
  record Pin(long epoch, boolean isWhole) {}

  private final Clients clients;
  private final Referee referee;
  private final EventLog cheques;
  private final RandomGenerator random;
  private final List<Pin> pins = new ArrayList<>();
  private int hastyTurnsLeft;
  private boolean isRefused;
  private int readsWhileBehind;

  /**
   * Takes how many turns of the dials at most follow each other quickly, until the view is behind.
   * Without those, it falls behind only if a fault strikes during a turn.
   */
  Laggard(Clients clients, Referee referee, Bank bank, RandomGenerator random, int hastyTurns) {
    hastyTurnsLeft = hastyTurns;
    this.clients = clients;
    this.referee = referee;
    this.random = random;
    cheques = bank.logs.get("cheques");
  }

  void start() {
    clients.withSession(7000, this::turn);
    clients.withSession(1000, this::pin);
    clients.withSession(500, this::readSomePin);
    if (hastyTurnsLeft > 0) {
      clients.withSession(200, this::turnHastily);
    }
  }

  List<Pin> pins() {
    return List.copyOf(pins);
  }

  /** Returns how often a pin has read the view while new pins were refused for its sake. */
  int readsWhileBehind() {
    return readsWhileBehind;
  }

  /** Reads and checks all that a pin promises. */
  CompletableFuture<Void> read(Session session, Pin pin) {
    CompletableFuture<Void> view =
        pin.isWhole
            ? session.cluster().pinned(pin.epoch).thenCompose(epoch -> readView(session, epoch))
            : CompletableFuture.completedFuture(null);
    return view.thenCompose(_ -> clients.readPin(session, pin.epoch));
  }

  private void turn(Session session) {
    referee.allowOnly(
        clients.excusingFullDisk(session.write("UPDATE dials SET turns = turns + $1", 1)),
        CANNOT_CONNECT_NOW,
        STATEMENT_COMPLETION_UNKNOWN);
  }

  private void turnHastily(Session session) {
    if (!pins.isEmpty() && !isRefused && readsWhileBehind == 0 && hastyTurnsLeft > 0) {
      hastyTurnsLeft--;
      turn(session);
    }
  }

  private void pin(Session session) {
    referee.allowOnly(
        clients.excusingFullDisk(session.latest().thenCompose(epoch -> pin(session, epoch))),
        CANNOT_CONNECT_NOW);
  }

  /** Asks for a whole pin, and settles for less if this view alone stands in its way. */
  private CompletableFuture<Void> pin(Session session, Snapshot epoch) {
    boolean isBehindAlone =
        epoch.errors().stream().anyMatch(error -> error instanceof WorkLeft.Behind)
            && epoch
                .whyUnfinished(id -> !epoch.catalog().get(id).name().equals("lagging"))
                .isEmpty();
    isRefused = isBehindAlone;
    return session
        .pin(epoch)
        .thenRun(() -> pins.add(new Pin(epoch.epoch(), true)))
        .exceptionallyCompose(refusal -> {
          CompletableFuture<Void> refused = CompletableFuture.failedFuture(refusal);
          return isBehindAlone
              ? session
                  .cluster()
                  .pin(epoch, Command.Pin.MAX_EPOCHS, null)
                  .thenRun(() -> pins.add(new Pin(epoch.epoch(), false)))
                  .thenCompose(_ -> refused)
              : refused;
        });
  }

  private void readSomePin(Session session) {
    if (!pins.isEmpty()) {
      referee.allowOnly(read(session, pins.get(random.nextInt(pins.size()))), CANNOT_CONNECT_NOW);
    }
  }

  private CompletableFuture<Void> readView(Session session, Snapshot epoch) {
    return session
        .query(
            "SELECT turns - %d * (SELECT sum(turns) FROM dials), cheques FROM lagging"
                .formatted(NOTCHES),
            epoch)
        .thenAcceptBoth(
            session.query(Bank.OFFSETS + " WHERE source = 'cheques'", epoch),
            (rows, offsets) -> {
              assertThat(rows)
                  .as("lagging at epoch %d", epoch.epoch())
                  .containsExactly("0 " + chequesBefore(offsets));
              readsWhileBehind += isRefused ? 1 : 0;
            });
  }

  private long chequesBefore(List<String> offsets) {
    return offsets.stream()
        .map(row -> row.split(" ", -1))
        .flatMap(row -> cheques.before(Integer.parseInt(row[1]), Long.parseLong(row[2])).stream())
        .filter(event -> event.amount() != null)
        .count();
  }
}
