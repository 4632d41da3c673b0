package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.tidemark.protocol.BackupManifest;
import io.tidemark.protocol.BackupPrefix;
import io.tidemark.protocol.Lineage;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup touches a prefix only for as long as it owns it. */
class BackupOwnersTest extends BackupStory {
  private final BackupPrefix prefix = new BackupPrefix(backups.store);

  @Test
  void aBackupOfRelease040ChangesItsEndpointBesideOneWithItsUrlOnAnotherServer() {
    String create =
        "CREATE BACKUP %s WITH (url = 's3://b/p', endpoint = 'http://127.0.0.1:%d', access_key_id = 'a', secret_access_key = 's')";
    define(create.formatted("b", 1));
    define(create.formatted("other", 2));
    pay(1, 5);
    define("ALTER BACKUP b PAUSE");
    pay(0, 1);
    leaveAsRelease040Would(new BackupPrefix(payments.simulation.objectStore("s3://b/p:1")));

    define("ALTER BACKUP b SET (endpoint = 'http://localhost:1')");
    assertRefused(create.formatted("third", 1), "backup b writes to s3://b/p already");
    define("ALTER BACKUP b RESUME");

    pay(1, 10);
    assertThat(payments.query(STATE)).containsExactly("running t", "running t");
  }

  private static void leaveAsRelease040Would(BackupPrefix prefix) {
    BackupManifest last = prefix.tip().orElseThrow().manifest();
    BackupManifest.Author author = last.author();
    prefix.store().delete(BackupPrefix.manifestName(last.number()));
    prefix.append(
        new BackupManifest(
            last.format(),
            last.number(),
            new BackupManifest.Author(
                author.generation(),
                author.generationId(),
                0,
                author.address(),
                null,
                Lineage.NO_ID),
            last.runMillis(),
            last.oldest(),
            last.newest(),
            last.chains(),
            last.pieces(),
            last.contents(),
            null,
            null));
  }

  @Test
  void oneTransactionHandsAPrefixToAnotherBackup() {
    define(Backups.create("1 day"));
    pay(1, 5);

    var _ =
        payments.cluster.eventually(session ->
            session.alterTogether(
                "DROP BACKUP b", Backups.create("1 day").replace(" b ", " next ")));

    pay(1, 10);
    assertThat(payments.query(STATE + " WHERE name = 'next'")).containsExactly("running t");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ALTER BACKUP b PAUSE", "DROP BACKUP b"})
  void aPassOfDeletionEndsWithItsBackup(String statement) {
    define(Backups.create("10 seconds"));
    pay(1, 10);
    AtomicInteger calls = new AtomicInteger();
    // There is always one more object to delete.
    backups.store.beforeEachCall(_ ->
        backups
            .store
            .objects()
            .put(BackupPrefix.dataName(0, calls.incrementAndGet() % 2, 0), new byte[1]));
    payments.simulation.await("a long pass", Duration.ofSeconds(30), () -> calls.get() > 1000);

    define(statement);
    pay(0, 1);
    int before = calls.get();
    pay(0, 1);

    assertThat(calls).hasValue(before);
  }

  @Test
  void aLeaderShowsNoPointThatItWroteAfterANewOwnerHadCollectedAllOfItsOwn() {
    define(Backups.create("1 day"));
    pay(1, 10);
    BackupManifest last = prefix.tip().orElseThrow().manifest();
    String next = BackupPrefix.manifestName(last.number() + 1);
    backups.store.beforeEachCall(name -> {
      if (name.equals(next)) {
        backups.store.objects().keySet().retainAll(Set.of(next));
      }
    });

    payments.simulation.await(
        "the manifest", Duration.ofSeconds(30), () -> backups.store.objects().containsKey(next));
    payments.simulation.runFor(Duration.ofMillis(500));

    assertThat(payments.query("SELECT state, newest_epoch FROM tidemark.backups"))
        .containsExactly("unreachable " + last.newest().epoch());
  }

  @Test
  void aCollectorLeavesTheProbeOfFencingAlone() {
    backups.store.beforeEachCall(
        _ -> backups.store.objects().keySet().removeIf(name -> BackupPrefix.numberOf(name) < 1000));

    assertThatCode(() -> prefix.requireFencing(7)).doesNotThrowAnyException();
  }
}
