package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.router.Snapshot;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;

/** Holds everything that clients are told against the promises. */
final class Referee {
  final Versions versions = new Versions();
  final Migrations migrations = new Migrations();

  private final Bank bank;
  private final long toleratedSkewMillis;
  private final Map<Long, Map<String, List<String>>> contentsByEpoch = new HashMap<>();
  private final Set<String> sentNotes = new HashSet<>();
  private final Set<String> refusedNotes = new HashSet<>();
  private final List<String> confirmedNotes = new ArrayList<>();
  private long incrementsSent;
  private long incrementsRefused;
  private long incrementsConfirmed;
  private long servedEpoch;
  private Throwable verdict;

  /** What a query that starts now must see at least. */
  record Floor(long epoch, int confirmedNotes, long increments) {
    static final Floor NONE = new Floor(0, 0, 0);
  }

  Referee(Bank bank) {
    this(bank, 2000);
  }

  /** Takes how far apart, by arrival, the sources of a view may be where it can be read. */
  Referee(Bank bank, long toleratedSkewMillis) {
    this.toleratedSkewMillis = toleratedSkewMillis;
    this.bank = bank;
  }

  Floor floor() {
    return new Floor(servedEpoch, confirmedNotes.size(), incrementsConfirmed);
  }

  int epochsChecked() {
    return contentsByEpoch.size();
  }

  int notesConfirmed() {
    return confirmedNotes.size();
  }

  /** Throws the first broken promise. Checks run inside futures, which would swallow it. */
  void rule() {
    if (verdict != null) {
      throw new AssertionError(verdict.getMessage(), verdict);
    }
  }

  /** Lets a client's operation fail only with one of these codes. */
  void allowOnly(CompletableFuture<?> operation, SqlState... states) {
    var _ =
        operation.exceptionally(failure -> {
          Throwable cause = cause(failure);
          if (verdict == null
              && !(cause instanceof SqlException e && List.of(states).contains(e.state()))) {
            verdict = cause;
          }
          return null;
        });
  }

  void served(Floor floor, long epoch) {
    assertThat(epoch)
        .as("the epoch of a query that began after epoch %d was served", floor.epoch)
        .isGreaterThanOrEqualTo(floor.epoch);
    servedEpoch = Math.max(servedEpoch, epoch);
  }

  void read(Floor floor, Snapshot snapshot, Map<String, List<String>> results) {
    long epoch = snapshot.epoch();
    versions.served(snapshot);
    migrations.served(snapshot);
    List<String> notes = results.get(Bank.NOTES);
    bank.expected(snapshot.catalog(), results.get(Bank.OFFSETS), notes)
        .forEach((query, rows) ->
            assertThat(results.get(query)).as("%s at epoch %d", query, epoch).isEqualTo(rows));
    assertThat(results)
        .as("epoch %d, read again", epoch)
        .isEqualTo(contentsByEpoch.computeIfAbsent(epoch, _ -> results));

    RelationId balances = snapshot.catalog().find("balances").orElseThrow().id();
    if (snapshot.errors().stream().noneMatch(error -> error.view().equals(balances))) {
      assertThat(bank.skewMillis(results.get(Bank.OFFSETS)))
          .as("the milliseconds between the sources of a view that is served at epoch %d", epoch)
          .isLessThanOrEqualTo(toleratedSkewMillis);
    }

    Set<String> stored = new HashSet<>(notes);
    assertThat(stored.size()).as("distinct notes at epoch %d", epoch).isEqualTo(notes.size());
    assertThat(
            confirmedNotes.subList(0, floor.confirmedNotes).stream()
                .filter(id -> !stored.contains(id)))
        .as("lost notes at epoch %d", epoch)
        .isEmpty();
    assertThat(notes.stream().filter(id -> !sentNotes.contains(id) || refusedNotes.contains(id)))
        .as("notes that must not exist")
        .isEmpty();
    assertThat(Long.parseLong(results.get(Bank.COUNTER).getFirst()))
        .as("the counter at epoch %d", epoch)
        .isBetween(floor.increments, incrementsSent - incrementsRefused);
  }

  /**
   * An insert may also be refused for a reason that {@code excused} accepts. It must then have no
   * effect.
   */
  void noteSent(long id, CompletableFuture<Long> write, Predicate<Throwable> excused) {
    String note = Long.toString(id);
    sentNotes.add(note);
    track(write, () -> confirmedNotes.add(note), () -> refusedNotes.add(note), excused);
  }

  void incrementSent(CompletableFuture<Long> write) {
    incrementsSent++;
    track(write, () -> incrementsConfirmed++, () -> incrementsRefused++, _ -> false);
  }

  private void track(
      CompletableFuture<Long> write,
      Runnable confirmed,
      Runnable refused,
      Predicate<Throwable> excused) {
    allowOnly(
        write
            .whenComplete((count, failure) -> {
              if (failure == null) {
                assertThat(count).isOne();
                confirmed.run();
              } else if (cause(failure) instanceof SqlException e
                  && e.state() != SqlState.STATEMENT_COMPLETION_UNKNOWN) {
                refused.run();
              }
            })
            .exceptionallyCompose(failure ->
                excused.test(failure)
                    ? CompletableFuture.completedFuture(0L)
                    : CompletableFuture.failedFuture(failure)),
        SqlState.CANNOT_CONNECT_NOW,
        SqlState.STATEMENT_COMPLETION_UNKNOWN);
  }

  static Throwable cause(Throwable failure) {
    return failure instanceof CompletionException ? failure.getCause() : failure;
  }
}
