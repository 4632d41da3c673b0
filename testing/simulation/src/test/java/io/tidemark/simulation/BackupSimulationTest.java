package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.fakes.SimulatedNode;
import io.tidemark.fakes.SimulatedObjectStore;
import io.tidemark.protocol.BackupPrefix;
import io.tidemark.runtime.ObjectStoreFailure;
import io.tidemark.server.backup.RestoreSource;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BackupSimulationTest extends BackupStory {
  @Test
  @Tag("slow")
  void everyPointHasTheBytesOfItsEpochWhileNodesAndTheStoreFail() {
    long first = Long.getLong("firstSeed", 0);
    int seeds = Math.ceilDiv(Integer.getInteger("seeds", 200), 70);

    assertThat(LongStream.range(first, first + seeds).mapToInt(Run::withBackup).sum())
        .isGreaterThanOrEqualTo(2 * seeds);
  }

  @Test
  void aDroppedTableComesBackWithNothingFromAfterTheTime() {
    define(Backups.create("1 day"));
    pay(3, 10);
    long time = now();
    pay(2, 0);
    define("DROP TABLE payments");
    pay(0, 10);

    backups.restore(time);

    assertThat(payments.count(0)).contains(3);
    assertThat(payments.query("SELECT state FROM tidemark.backups")).containsExactly("paused");
    assertRefused("ALTER BACKUP b RESUME", "has gone on");
    define("DROP BACKUP b");
    assertRefused(Backups.create("1 day"), "another cluster's");
  }

  @Test
  void aRestoredClusterTakesThePrefixOverAndASecondOneCannot() {
    define(Backups.create("1 day"));
    pay(3, 10);
    long time = now();
    backups.restore(NEWEST);
    define("ALTER BACKUP b RESUME");
    pay(2, 10);

    backups.restore(NEWEST);
    assertThat(payments.count(0)).contains(5);

    backups.restore(time + 1);
    assertThat(payments.count(0)).contains(3);
    assertRefused("ALTER BACKUP b RESUME", "has gone on");
  }

  @Test
  void commitsGoOnWhileTheStoreIsAwayForTenMinutes() {
    define(Backups.create("1 minute"));
    pay(1, 5);
    backups.store.setFailingShare(1);
    for (int minute = 0; minute < 10; minute++) {
      pay(2, 60);
    }
    assertThat(payments.query(STATE)).containsExactly("unreachable f");

    backups.store.setFailingShare(0);
    pay(0, 10);

    assertThat(payments.query(STATE)).containsExactly("running t");
    backups.restore(NEWEST);
    assertThat(payments.count(0)).contains(21);
  }

  @Test
  void aFullStoreIsFreedOfThePointsThatHavePassedKeep() {
    define(Backups.create("1 day"));
    pay(1, 10);
    outgrowAllBases();
    var objects = backups.store.objects();
    LongSupplier bytes = () -> objects.values().stream().mapToLong(each -> each.length).sum();
    long most = bytes.getAsLong();
    backups.store.beforeEachCall(name -> {
      if (name.contains("/") && !objects.containsKey(name) && bytes.getAsLong() >= most) {
        throw new ObjectStoreFailure("no space is left", true);
      }
    });
    pay(1, 20);
    assertThat(payments.query(STATE)).containsExactly("unreachable f");

    define("ALTER BACKUP b SET (keep = '5 seconds')");
    pay(1, 30);

    assertThat(payments.query("SELECT state, error FROM tidemark.backups"))
        .containsExactly("running null");
    backups.restore(NEWEST);
    assertThat(payments.count(0)).contains(3);
  }

  @Test
  void pointsThatGoWhileUploadsFailAreNoLongerOffered() {
    define(Backups.create("1 day"));
    pay(1, 10);
    outgrowAllBases();
    var objects = backups.store.objects();
    backups.store.beforeEachCall(name -> {
      if (name.contains("/") && !objects.containsKey(name)) {
        throw new ObjectStoreFailure("no space is left", true);
      }
    });
    pay(1, 20);
    String oldest = "SELECT oldest_time FROM tidemark.backups";
    var before = payments.query(oldest);

    define("ALTER BACKUP b SET (keep = '5 seconds')");
    pay(1, 30);

    assertThat(payments.query(oldest)).isNotEqualTo(before).doesNotContain("null");
  }

  @Test
  void oldObjectsGoUnlessARestoreNeedsThem() {
    define(Backups.create("30 seconds"));
    pay(1, 10);
    long time = now();
    List<String> early = List.copyOf(backups.store.objects().keySet());
    try (RestoreSource running = backups.open(time)) {
      outgrowAllBases();

      assertThatThrownBy(() -> backups.open(time)).hasMessageContaining("reaches back only to");
      assertThat(Backups.pagesOf(running)).hasSize(6);

      // It is not renewed, as that of a restore that was killed.
      pay(0, (int) BackupPrefix.LEASE.toSeconds());
      assertThat(backups.store.objects().keySet()).doesNotContainAnyElementsOf(early);
    }
    backups.restore(now() - 30_000);
    assertThat(payments.count(0)).contains(1);
  }

  @Test
  void damageGivesAnOlderEpochOrNamesTheObject() {
    define(Backups.create("1 day"));
    Map<Long, List<String>> exact = new HashMap<>();
    pay(1, 4);
    for (int second = 0; second < 10; second++) {
      pay(1, 1);
      try (RestoreSource source = backups.open(NEWEST)) {
        exact.put(source.origin().epoch().epoch(), textOf(source));
      }
    }
    Map<String, byte[]> objects = backups.store.objects();
    List<String> named = new ArrayList<>();
    new TreeMap<>(objects)
        .forEach((name, intact) -> {
          byte[] flipped = intact.clone();
          flipped[flipped.length / 2] ^= 1;
          for (byte[] damaged :
              Arrays.asList(flipped, Arrays.copyOf(intact, intact.length / 2), new byte[0], null)) {
            objects.compute(name, (_, _) -> damaged);
            try (RestoreSource source = backups.open(NEWEST)) {
              assertThat(textOf(source)).isEqualTo(exact.get(source.origin().epoch().epoch()));
            } catch (ObjectStoreFailure e) {
              assertThat(e).hasMessageContaining(name);
              named.add(name);
            }
          }
          objects.put(name, intact);
        });
    assertThat(named).hasSizeGreaterThan(2 * objects.size());
  }

  @ParameterizedTest
  @CsvSource({"data/, true", "data/, false", "manifests/, true", "manifests/, false"})
  void aBackupStartsAfreshOnceAnObjectIsLost(String folder, boolean isRemoved) {
    define(Backups.create("1 day"));
    pay(1, 10);
    BackupPrefix prefix = new BackupPrefix(backups.store);
    long first = prefix.tip().orElseThrow().manifest().oldest().number();
    String name =
        folder.equals("data/")
            ? prefix.manifest(first).pieces().getFirst().extents().getFirst().object()
            : BackupPrefix.manifestName(first);
    backups
        .store
        .objects()
        .compute(name, (_, intact) -> isRemoved ? null : new byte[intact.length]);
    pay(2, 30);

    assertThat(payments.query(STATE)).containsExactly("running t");
    assertThat(payments.query("SELECT error FROM tidemark.backups").getFirst()).contains(name);
    backups.restore(NEWEST);
    assertThat(payments.count(0)).contains(3);
  }

  @Test
  void objectsAreReadBackAgainAndAgain() {
    define(Backups.create("1 day"));
    pay(1, 120);
    BackupPrefix prefix = new BackupPrefix(backups.store);
    long first = prefix.tip().orElseThrow().manifest().oldest().number();
    String name = prefix.manifest(first).pieces().getFirst().extents().getFirst().object();
    backups.store.objects().get(name)[0] ^= 1;
    pay(0, 90);

    assertThat(payments.query("SELECT error FROM tidemark.backups").getFirst()).contains(name);
  }

  @Test
  void whatIsCollectedIsNoLoss() {
    define(Backups.create("1 second"));
    outgrowAllBases();

    assertThat(new BackupPrefix(backups.store).tip().orElseThrow().manifest().loss()).isNull();
  }

  @Test
  void aRestoreTakesAnOlderPointOnlyIfItIsToldTo() {
    define(Backups.create("1 day"));
    pay(1, 10);
    BackupPrefix prefix = new BackupPrefix(backups.store);
    long last = prefix.tip().orElseThrow().lastNumber();
    long before = prefix.manifest(last - 1).newest().timeMillis();
    String name = BackupPrefix.manifestName(last);

    byte[] intact = backups.store.objects().put(name, new byte[0]);
    for (long time : new long[] {NEWEST, before + 1}) {
      assertThatThrownBy(() -> backups.open(time))
          .hasMessageContainingAll(name, "--at " + Instant.ofEpochMilli(before));
    }
    try (RestoreSource source = backups.open(before)) {
      assertThat(source.timeMillis()).isEqualTo(before);
    }

    backups.store.objects().put(name, intact);
    backups.store.refuse(name);
    assertThatThrownBy(() -> backups.open(NEWEST)).hasMessageContaining(name);
  }

  @Test
  void aCopyThatDiedBeforeItsFirstPointBlocksNoTakeover() {
    define(Backups.create("1 day"));
    pay(1, 10);
    backups.restore(NEWEST);
    define("ALTER BACKUP b RESUME");
    BackupPrefix prefix = new BackupPrefix(backups.store);
    payments.simulation.await(
        "the takeover",
        Duration.ofSeconds(10),
        () -> prefix.tip().orElseThrow().manifest().author().takeovers() == 1);
    assertThat(prefix.tip().orElseThrow().manifest().contents()).isNull();

    backups.restore(NEWEST);
    define("ALTER BACKUP b RESUME");
    pay(1, 10);

    backups.restore(NEWEST);
    assertThat(payments.count(0)).contains(2);
  }

  @Test
  void aPausedBackupKeepsItsPrefixWhenItsEndpointChanges() {
    payments.simulation.nodes().forEach(node -> node.useOwnStore(backups.store));
    String options =
        " WITH (url = 's3://b/p', endpoint = 'http://127.0.0.1', access_key_id = 'a', secret_access_key = 's')";
    define("CREATE BACKUP b" + options);
    pay(1, 5);
    define("ALTER BACKUP b PAUSE");
    define("ALTER BACKUP b SET (endpoint = 'http://localhost')");

    assertRefused("CREATE BACKUP second" + options, "backup b writes to s3://b/p already");
    define("ALTER BACKUP b RESUME");
    pay(1, 5);
    assertThat(payments.query(STATE)).containsExactly("running t");
  }

  @Test
  void pausingAndDroppingStopTheUploadsAndDeleteNothing() {
    define(Backups.create("1 day"));
    pay(1, 5);
    for (List<String> pair :
        List.of(
            List.of("ALTER BACKUP b PAUSE", "ALTER BACKUP b RESUME"),
            List.of("DROP BACKUP b", Backups.create("1 day")))) {
      define(pair.getFirst());
      pay(0, 1);
      Set<String> before = Set.copyOf(backups.store.objects().keySet());
      pay(1, 20);
      assertThat(backups.store.objects().keySet()).isEqualTo(before);
      define(pair.getLast());
      pay(1, 10);
    }
    backups.restore(NEWEST);
    assertThat(payments.count(0)).contains(5);
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 1})
  void aLeadersWrongClockMisdatesNoPoint(int hours) {
    define(Backups.create("1 day"));
    pay(1, 5);
    SimulatedNode leader = nodeWhere("is_leader");
    leader.jumpWallClock(Duration.ofHours(hours));
    pay(1, 10);
    long during = nodeWhere("NOT is_leader").platform().clock().wallMillis();
    assertThat(payments.query(STATE)).containsExactly("running t");
    pay(0, 2);
    pay(1, 10);
    leader.jumpWallClock(Duration.ofHours(-hours));
    pay(1, 10);
    long after = now();
    pay(1, 10);

    backups.restore(during);
    assertThat(payments.count(0)).contains(2);
    backups.restore(after);
    assertThat(payments.count(0)).contains(4);
  }

  @Test
  void aNewBackupIsDatedRightAlthoughAllClocksWereAheadOnce() {
    for (int days : new int[] {1, -1}) {
      payments.simulation.nodes().forEach(node -> node.jumpWallClock(Duration.ofDays(days)));
      pay(1, 5);
    }
    define(Backups.create("1 day"));
    pay(1, 10);
    long time = now();
    pay(1, 10);

    backups.restore(time);
    assertThat(payments.count(0)).contains(3);
  }

  @Test
  void theTimeThatARestoreTellsSelectsItsEpoch() {
    define(Backups.create("1 day"));
    pay(1, 10);
    try (RestoreSource first = backups.open(NEWEST);
        RestoreSource second = backups.open(first.timeMillis())) {
      assertThat(second.id()).isEqualTo(first.id());
    }
  }

  @Test
  void nothingPilesUpWhileOneWorkerLacksTheStore() {
    define(Backups.create("1 day"));
    pay(1, 5);
    SimulatedNode worker = nodeWhere("NOT is_leader");
    worker.useOwnStore(payments.simulation.objectStore("a bare mount point"));
    pay(1, 10);
    Set<String> before = Set.copyOf(backups.store.objects().keySet());
    pay(1, 60);

    assertThat(payments.query(STATE)).containsExactly("unreachable f");
    assertThat(backups.store.objects().keySet()).hasSameSizeAs(before);

    worker.useOwnStore(null);
    pay(0, 10);
    backups.restore(NEWEST);
    assertThat(payments.count(0)).contains(3);
  }

  @Test
  void aLeaderThatLacksTheSharedFolderDoesNotCallTheBackupRunning() {
    define(Backups.create("1 day"));
    pay(1, 120);
    define("ALTER BACKUP b PAUSE");
    SimulatedObjectStore bare = payments.simulation.objectStore("a bare mount point");
    SimulatedNode leader = nodeWhere("is_leader");
    leader.useOwnStore(bare);
    define("ALTER BACKUP b RESUME");
    pay(1, 30);

    assertThat(payments.query(STATE)).containsExactly("unreachable f");

    leader.useOwnStore(null);
    pay(0, 10);
    backups.restore(NEWEST);
    assertThat(payments.count(0)).contains(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void noBackupBeginsAnewBelowAFolderThatIsNoLongerMounted(boolean restarts) {
    define(Backups.create("1 day"));
    pay(1, 10);
    SimulatedObjectStore bare = payments.simulation.objectStore("a bare mount point");
    if (restarts) {
      payments.startOn(payments.copyDisks());
    }
    payments.simulation.nodes().forEach(node -> node.useOwnStore(bare));
    pay(1, 60);

    assertThat(payments.query("SELECT state, newest_epoch, error FROM tidemark.backups"))
        .singleElement()
        .asString()
        .contains("unreachable null", "drop the backup and create it again");
    assertThat(bare.objects().keySet()).noneMatch(name -> name.endsWith(".manifest"));

    payments.simulation.nodes().forEach(node -> node.useOwnStore(null));
    pay(0, 10);
    assertThat(payments.query(STATE)).containsExactly("running t");
    backups.restore(NEWEST);
    assertThat(payments.count(0)).contains(2);
  }

  @Test
  void aBackupWhoseStoreHasLostAllIsMadeAgainAsItsErrorSays() {
    define(Backups.create("1 day"));
    pay(1, 10);
    backups.store.objects().clear();
    payments.startOn(payments.copyDisks());
    pay(1, 30);
    assertThat(payments.query(STATE)).containsExactly("unreachable f");

    define("DROP BACKUP b");
    define(Backups.create("1 day"));
    pay(0, 10);
    backups.restore(NEWEST);
    assertThat(payments.count(0)).contains(2);
  }

  @Test
  void aSecondBackupCannotShareThePrefixUnderAnotherUrl() {
    payments.simulation.nodes().forEach(node -> node.useOwnStore(backups.store));
    define(Backups.create("1 day"));
    pay(1, 5);
    String second = "CREATE BACKUP second WITH (url = 'file:///link', keep = '1 minute')";

    assertRefused(second, "backup b writes to file:///link already");

    define("DROP BACKUP b");
    define(second);
    pay(1, 10);
    backups.restore(NEWEST);
    assertThat(payments.count(0)).contains(2);
  }
}
