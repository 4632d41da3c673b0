package io.tidemark.storage;

import static io.tidemark.storage.Rows.STOCK;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.fakes.SimulatedDisk;
import io.tidemark.runtime.Disk;
import io.tidemark.storage.file.FileKind;
import io.tidemark.storage.node.Stores;
import io.tidemark.types.Stamp;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

class DurabilityTest extends StoreStory {
  @Test
  void aRolledBackDeltaStaysAway() {
    Rows.put(shard(), STOCK, "lamp", "5");
    commit();
    Rows.put(shard(), STOCK, "desk", "rolled back");
    seal();
    node.sync();
    shard().rollBackTo(1);
    node.sync();
    node.machine.restart();
    assertThat(shard().head()).isEqualTo(new Stamp(1, 1));

    shard().seal(new Stamp(2, 2));
    node.sync();
    node.machine.restart();
    assertThat(Rows.scan(shard().snapshot(new Stamp(2, 2)), STOCK)).isEqualTo(Map.of("lamp", "5"));
  }

  @Test
  void creatingAndRemovingAreDurableAfterASync() {
    Rows.put(shard(), STOCK, "lamp", "5");
    node.store.create(7);
    commit();
    node.store.create(0);
    node.store.remove(7);
    node.sync();
    node.machine.restart();

    assertThat(node.store.shards().stream()).containsExactly(0);
    assertThat(shard().head()).isEqualTo(Stamp.ORIGIN);
  }

  @Test
  void afterOneFailedSyncAllLaterOnesFail() {
    commit();
    seal();
    node.machine.disk().failSyncs(true);
    assertThat(node.sync()).isFalse();
    node.machine.disk().failSyncs(false);

    CompletableFuture<Void> later = node.store.sync();
    settle();
    assertThat(later.exceptionNow()).isInstanceOf(StorageFailure.class);
  }

  @Test
  void aFullDiskFailsTheSyncAndLosesNothingThatWasSynced() {
    Rows.put(shard(), STOCK, "lamp", "5");
    commit();
    node.machine.disk().setCapacity(node.machine.disk().usedBytes() + 10);
    Rows.put(shard(), STOCK, "lamp", "6");
    seal();
    assertThat(node.sync()).isFalse();

    node.machine.restart();
    assertThat(stockOf("lamp")).isEqualTo("5");
  }

  @Test
  void afterAnEpochThatDidNotFitASmallerOneCommits() {
    Rows.put(shard(), STOCK, "lamp", "x".repeat(20_000));
    Stamp head = commit();
    node.machine.disk().setCapacity(node.machine.disk().usedBytes() + 5_000);
    Rows.put(shard(), STOCK, "desk", "y".repeat(20_000));
    seal();
    assertThat(node.sync()).isFalse();

    node.machine.restart();
    assertThat(shard().head()).isEqualTo(head);
    Rows.put(shard(), STOCK, "desk", "1");
    seal();
    assertThat(node.sync()).isTrue();
    node.machine.crash();
    node.machine.start();
    assertThat(stockOf("desk")).isEqualTo("1");
    assertThat(stockOf("lamp")).hasSize(20_000);
  }

  @Test
  void whatAKilledProcessLeftInTheCacheIsDurableOnceTheStoreIsOpen() {
    commit();
    Rows.put(shard(), STOCK, "lamp", "x".repeat(2 << 20));
    Stamp head = seal().stamp();
    settle();
    node.machine.kill();
    node.machine.start();
    assertThat(shard().head()).isEqualTo(head);
    node.machine.crash();
    node.machine.start();
    assertThat(shard().head()).isEqualTo(head);
  }

  @Test
  void aStoreThatIsOpenedAfterAFailedSyncBuildsOnlyOnWhatIsDurable() {
    commit();
    Rows.put(shard(), STOCK, "lamp", "5");
    seal();
    settle();
    node.machine.disk().failSyncs(true);
    assertThat(node.sync()).isFalse();
    node.machine.disk().failSyncs(false);
    node.machine.kill();
    node.machine.start();
    Stamp head = commit();
    node.machine.crash();
    node.machine.start();
    assertThat(shard().head()).isEqualTo(head);
  }

  @Test
  void pagesThatAFailedSyncLeftInTheCacheAreWrittenAgain() {
    commit();
    Rows.put(shard(), STOCK, "lamp", "x".repeat(2 << 20));
    Stamp head = seal().stamp();
    settle();
    Disk folder = node.machine.platform().disk().folder("shards");
    node.machine.disk().failSyncs(true);
    try (Disk.File log = folder.open(FileKind.LOG.fileName(FileKind.LOG.list(folder).last()))) {
      assertThatThrownBy(log::sync).isInstanceOf(UncheckedIOException.class);
    }
    node.machine.disk().failSyncs(false);
    node.machine.kill();
    node.machine.start();
    node.machine.crash();
    node.machine.start();
    assertThat(shard().head()).isEqualTo(head);
  }

  @Test
  void aStoreRecoversOnceItsDiskHasRoomAgainWhereverItFilledUp() {
    commit();
    for (int room = 0; room < 300_000; room += 7000) {
      node.machine.disk().setCapacity(node.machine.disk().usedBytes() + room);
      String synced = stockOf("item 0");
      for (boolean works = true; works; ) {
        String value = shard().head() + "x".repeat(50);
        Rows.putAll(shard(), STOCK, Rows.keys(500 + (int) shard().head().epoch() * 20), _ -> value);
        Stamp stamp = seal().stamp();
        works = node.sync();
        if (works) {
          synced = value;
          node.store.retain(new Retention(stamp, stamp.epoch(), new long[0], _ -> false));
        }
      }
      Stamp unsynced = shard().head();
      node.machine.restart();
      node.machine.disk().setCapacity(Long.MAX_VALUE);
      node.machine.restart();
      shard().rollBackTo(unsynced.epoch() - 1);
      assertThat(stockOf("item 0")).isEqualTo(synced);
      commit();
    }
  }

  @Test
  void oneDamagedByteInTheManifestLosesNothing() {
    Stamp head = commit();
    node.machine.disk().flipByte("shards/manifest", 0);
    node.machine.restart();
    assertThat(shard().head()).isEqualTo(head);
  }

  @Test
  void theFilesOfADestroyedManifestStayUntilEpochsCommitAgain() {
    Rows.put(shard(), STOCK, "lamp", "x".repeat(10_000));
    commit();
    node.machine.platform().disk().folder("shards").replace("manifest", new byte[40]);
    node.machine.restart();
    node.machine.restart();
    assertThat(node.store.shards().isEmpty()).isTrue();
    node.store.create(0);
    commit();
    settle();
    assertThat(node.machine.disk().usedBytes()).isGreaterThan(10_000);

    commit();
    settle();
    assertThat(node.machine.disk().usedBytes()).isLessThan(1000);
  }

  @Test
  void theFilesOfAMissingManifestStayAndServeOnceItIsBack() {
    Rows.put(shard(), STOCK, "filler", "x".repeat(100_000));
    commit();
    settle();
    Rows.put(shard(), STOCK, "lamp", "5");
    commit();
    Disk folder = node.machine.disk().root().folder("shards");
    assertThat(FileKind.SEGMENT.list(folder)).isNotEmpty();
    byte[] manifest = folder.readAll("manifest");
    node.machine.kill();
    folder.delete("manifest");

    node.machine.start();
    settle();
    assertThat(node.store.shards().isEmpty()).isTrue();

    node.machine.kill();
    folder.list().forEach(name -> folder.rename(name, name.replace(".lost", "")));
    folder.replace("manifest", manifest);
    node.machine.start();
    assertThat(shard()).isNotNull();
    assertThat(stockOf("lamp")).isEqualTo("5");
    assertThat(stockOf("filler")).hasSize(100_000);
  }

  @Test
  void anyDamagedByteLeavesTheReplicaOlderOrMissingButNeverWrong() {
    Rows.put(shard(), STOCK, "filler", "x".repeat(20_000));
    commit();
    Rows.put(shard(), STOCK, "filler", null);
    for (int epoch = 2; epoch <= 6; epoch++) {
      Rows.put(shard(), STOCK, "lamp", "epoch " + epoch);
      commit();
      settle();
    }
    SimulatedDisk disk = node.machine.disk();
    SimulatedDisk.Image sound = disk.copy();
    Set<Long> heads = new TreeSet<>();
    for (int trial = 0; trial < 1000; trial++) {
      node.machine.kill();
      disk.restore(sound);
      disk.flipRandomByte(_ -> true);
      node.machine.start();
      heads.add(shard() == null ? -1 : shard().head().epoch());
      if (shard() != null) {
        assertThat(stockOf("lamp")).isEqualTo("epoch " + shard().head().epoch());
      }
    }
    assertThat(heads).contains(-1L, 3L, 5L);
  }

  @Test
  void filesOfALaterFormatAreRefusedAndLeftAlone() {
    commit();
    Disk folder = node.machine.platform().disk().folder("shards");
    ByteBuffer manifest =
        ByteBuffer.allocate(10).order(ByteOrder.LITTLE_ENDIAN).put(8, new byte[] {'M', 3});
    CRC32C checksum = new CRC32C();
    checksum.update(manifest.array(), 8, 2);
    try (Disk.File file = folder.create("manifest")) {
      file.append(manifest.putInt(0, 10).putInt(4, (int) checksum.getValue()));
    }
    List<String> before = folder.list();

    assertThatThrownBy(() -> Stores.open(node.machine.platform(), ROOMY.memoryBytes()))
        .isInstanceOf(StorageFailure.class)
        .hasMessageContaining("format version 3");
    assertThat(folder.list()).isEqualTo(before);
  }
}
