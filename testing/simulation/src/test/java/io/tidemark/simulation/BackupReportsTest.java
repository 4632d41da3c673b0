package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.BackupManifest;
import io.tidemark.protocol.BackupPrefix;
import io.tidemark.protocol.ToWorker;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What {@code tidemark.backups} offers can be restored. */
class BackupReportsTest extends BackupStory {
  private final BackupPrefix prefix = new BackupPrefix(backups.store);

  BackupReportsTest() {
    define(Backups.create("1 day"));
    pay(1, 10);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theRangeLeavesOutOlderPointsThatHaveLostAnObject(boolean isRemoved) {
    String name = firstBase();
    outgrowAllBases();
    BackupManifest.Point newest = tip().newest();
    assertThat(newest.firstNeeded()).isGreaterThan(BackupPrefix.numberOf(name));

    backups
        .store
        .objects()
        .compute(name, (_, intact) -> isRemoved ? null : new byte[intact.length]);
    pay(0, 150);

    assertThat(payments.query(STATE)).containsExactly("running t");
    assertThat(payments.query("SELECT error FROM tidemark.backups").getFirst()).contains(name);
    assertThat(oldestMillis()).isLessThanOrEqualTo(newest.timeMillis());
    assertThatTheOldestPointRestores();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theChecksGoOnWhereTheyWereAfterEachRestartOrOutage(boolean restarts) {
    String name = firstBase();
    outgrowTwoPasses();
    backups.store.objects().get(name)[0] ^= 1;

    for (int round = 0; round < 12 && tip().loss() == null; round++) {
      if (restarts) {
        payments.startOn(payments.copyDisks());
      } else {
        backups.store.setFailingShare(1);
        pay(1, 5);
        backups.store.setFailingShare(0);
      }
      pay(1, 12);
    }

    assertThat(tip().loss()).isNotNull();
    assertThat(tip().loss().cause()).contains(name);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anObjectThatWasWrittenAgainDoesNotWaitForItsTurn(boolean isManifest) {
    String name = isManifest ? BackupPrefix.manifestName(tip().oldest().number()) : firstBase();
    outgrowTwoPasses();
    AtomicBoolean hadItsTurn = new AtomicBoolean();
    backups.store.beforeEachCall(called -> hadItsTurn.compareAndSet(false, called.equals(name)));
    payments.simulation.await("its turn", Duration.ofMinutes(5), hadItsTurn::get);

    backups.store.overwrite(name, new byte[backups.store.objects().get(name).length]);
    pay(0, 28);

    assertThat(payments.query("SELECT error FROM tidemark.backups").getFirst()).contains(name);
  }

  private void outgrowTwoPasses() {
    while (backups.store.objects().size() < 400) {
      pay(1, 3);
    }
  }

  @Test
  void itIsNotRunningFromTheLossOfItsNewestPointUntilItHasAnother() {
    backups.store.objects().remove(firstBase());

    payments.simulation.await("the loss", Duration.ofSeconds(30), () -> tip().loss() != null);
    payments
        .simulation
        .network()
        .dropIf(sent -> sent.message() instanceof ToWorker.BackUp order && order.bases());
    pay(0, 2);
    assertThat(payments.query("SELECT state <> 'running', newest_time FROM tidemark.backups"))
        .containsExactly("t null");

    payments.simulation.network().dropIf(_ -> false);
    pay(0, 10);
    assertThat(payments.query(STATE)).containsExactly("running t");
    assertThatTheOldestPointRestores();
  }

  @Test
  void itIsBehindWhileItMakesNoPoints() {
    payments
        .simulation
        .network()
        .dropIf(sent -> sent.message() instanceof ToWorker.BackUp order && order.bases());
    define("CREATE BACKUP large WITH (url = 'file:///large')");
    pay(1, 30);

    assertThat(payments.query("SELECT name, state FROM tidemark.backups"))
        .containsExactly("b running", "large behind");
  }

  @Test
  void itIsNotRunningIfTheStoreRefusesToGiveItsObjectsBack() {
    backups.store.refuse(firstBase());
    pay(1, 30);

    assertThat(payments.query(STATE)).containsExactly("unreachable t");
  }

  @Test
  void itStaysRunningWhileTheClusterRests() {
    for (int seconds = 20; seconds < 35; seconds++) {
      pay(0, seconds);
      assertThat(payments.query(STATE)).containsExactly("running t");
    }
  }

  private void assertThatTheOldestPointRestores() {
    backups.restore(oldestMillis());
    assertThat(payments.count(0)).contains(1);
  }

  private long oldestMillis() {
    return Long.parseLong(
        payments
            .query("SELECT (extract(epoch FROM oldest_time) * 1000)::bigint FROM tidemark.backups")
            .getFirst());
  }

  private String firstBase() {
    return prefix
        .manifest(tip().oldest().number())
        .pieces()
        .getFirst()
        .extents()
        .getFirst()
        .object();
  }

  private BackupManifest tip() {
    return prefix.tip().orElseThrow().manifest();
  }
}
