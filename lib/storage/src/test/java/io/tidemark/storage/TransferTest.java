package io.tidemark.storage;

import static io.tidemark.storage.Rows.STOCK;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.runtime.Disk;
import io.tidemark.storage.file.FileKind;
import io.tidemark.storage.format.Frame;
import io.tidemark.storage.node.StoreLimits;
import io.tidemark.types.Stamp;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TransferTest extends StoreStory {
  private final TestNode other = new TestNode(simulation, "b", ROOMY);
  private final Shard target = other.store.create(0);

  @Test
  void aReplicaThatWasAwayBrieflyGetsOnlyItsMissingDeltas() {
    assertThat(TestNode.transfer(shard(), target, fill())).isGreaterThan(2_000_000);
    Rows.put(shard(), STOCK, "lamp", "5");
    commit();
    Stamp latest = commit();
    settle();

    assertThat(TestNode.transfer(shard(), target, latest)).isLessThan(300);
    assertThat(Rows.scan(target.snapshot(latest), STOCK))
        .isEqualTo(Rows.scan(shard().snapshot(latest), STOCK));
  }

  @Test
  void oneThatHasMissedManyChangesOfTheSameRowsGetsThoseRowsOnce() {
    TestNode busy = new TestNode(simulation, "c", new StoreLimits(1 << 30, 1 << 30, 0));
    Shard source = busy.store.create(0);
    var _ = TestNode.transfer(source, target, source.seal(new Stamp(1, 1)).stamp());
    for (int epoch = 2; epoch <= 100; epoch++) {
      String value = Integer.toString(epoch).repeat(60);
      Rows.putAll(source, STOCK, Rows.keys(100), _ -> value);
      Stamp stamp = source.seal(new Stamp(1, epoch)).stamp();
      busy.store.retain(new Retention(stamp, epoch, new long[0], _ -> false));
    }
    settle();

    try (Shard.Export forBackup = source.export(target.head(), source.head())) {
      assertThat(forBackup.next()).hasSizeGreaterThan(500_000);
    }
    try (Shard.Export export = source.exportQuickest(target.head(), source.head())) {
      assertThat(TestNode.transfer(export, target)).isLessThan(50_000);
    }
    assertThat(Rows.scan(target.snapshot(source.head()), STOCK))
        .isEqualTo(Rows.scan(source.snapshot(source.head()), STOCK));
  }

  @Test
  void aNewReplicaGetsThePinnedVersionsAndKeepsThemThroughARestart() {
    Rows.put(shard(), STOCK, "item 1", "old");
    Stamp pin = commit();
    TestNode.transfer(shard(), target, fill(pin.epoch()));
    other.sync();
    other.machine.restart();

    assertThat(Rows.scan(other.store.shard(0).snapshot(pin), STOCK))
        .isEqualTo(Map.of("item 1", "old"));
  }

  @Test
  void anAbandonedImportLeavesNothingBehind() {
    Stamp latest = fill();
    try (Shard.Export export = shard().export(Stamp.ORIGIN, latest);
        Shard.Import receiver = target.beginImport()) {
      receiver.accept(export.next());
      assertThatThrownBy(receiver::finish).isInstanceOf(StorageFailure.class);
    }
    assertThat(target.head()).isEqualTo(Stamp.ORIGIN);
    assertThat(other.machine.disk().usedBytes()).isLessThan(100);
  }

  @Test
  void anImportThatDoesNotFitIsRefusedAndTheStoreGoesOn() {
    Stamp latest = fill();
    other.machine.disk().setCapacity(1_500_000);
    assertThatThrownBy(() -> TestNode.transfer(shard(), target, latest)).isInstanceOf(NoRoom.class);
    assertThat(other.sync()).isTrue();
    assertThat(other.machine.disk().usedBytes()).isLessThan(1000);

    other.machine.disk().setCapacity(Long.MAX_VALUE);
    TestNode.transfer(shard(), target, latest);
    assertThat(target.head()).isEqualTo(latest);
  }

  @Test
  void aLostChunkIsNoticed() {
    Stamp latest = fill();
    try (Shard.Export export = shard().export(Stamp.ORIGIN, latest);
        Shard.Import receiver = target.beginImport()) {
      export.next();
      assertThatThrownBy(() -> receiver.accept(export.next())).isInstanceOf(StorageFailure.class);
    }
  }

  @Test
  void aDamagedSegmentIsNotSentAndIsWrittenAgainFromMemory() {
    Stamp latest = fill();
    node.machine.disk().flipRandomByte(path -> path.endsWith(".segment"));
    assertThatThrownBy(() -> TestNode.transfer(shard(), target, latest))
        .isInstanceOf(StorageFailure.class);

    Stamp next = commit();
    settle();
    TestNode.transfer(shard(), target, next);
    assertThat(Rows.scan(target.snapshot(next), STOCK)).hasSize(25_000);
  }

  @Test
  void aSoundBlockAtAWrongPlaceIsNotSentAndIsWrittenAgainFromMemory() {
    Stamp latest = fill();
    Disk folder = node.machine.disk().root().folder("shards");
    String name = FileKind.SEGMENT.fileName(FileKind.SEGMENT.list(folder).last());
    byte[] bytes = folder.readAll(name);
    int first = Frame.length(bytes, 0);
    int second = Frame.length(bytes, first);
    folder.replace(
        name,
        ByteBuffer.allocate(bytes.length)
            .put(bytes, first, second)
            .put(bytes, 0, first)
            .put(bytes, first + second, bytes.length - first - second)
            .array());
    assertThatThrownBy(() -> TestNode.transfer(shard(), target, latest))
        .hasMessageContaining("cannot be exported");
    assertThat(other.sync()).isTrue();

    Stamp next = commit();
    settle();
    TestNode.transfer(shard(), target, next);
    assertThat(Rows.scan(target.snapshot(next), STOCK)).hasSize(25_000);
  }

  @Test
  void aSegmentThatFailsTheReceiversCheckEndsOnlyTheImport() {
    Stamp latest = fill();
    Shard ofAnotherShard = other.store.create(1);
    assertThatThrownBy(() -> TestNode.transfer(shard(), ofAnotherShard, latest))
        .isNotInstanceOf(StorageFailure.class)
        .hasMessageContaining("belongs elsewhere");
    assertThat(other.sync()).isTrue();
    assertThat(other.machine.disk().usedBytes()).isLessThan(1000);
  }

  @Test
  void anOutdatedReplicaMakesRoomForItsSuccessor() {
    TestNode.transfer(shard(), target, fill());
    other.sync();
    other.machine.disk().setCapacity(other.machine.disk().usedBytes() * 3 / 2);
    Stamp latest = fill();

    TestNode.transfer(shard(), target, latest);
    assertThat(other.sync()).isTrue();
    assertThat(Rows.scan(target.snapshot(latest), STOCK)).hasSize(25_000);
  }

  @Test
  void aTransferThatOutlastsTheLogEndsCloseToTheLatestCommit() {
    Stamp latest = fill();
    try (Shard.Export export = shard().export(Stamp.ORIGIN, latest);
        Shard.Import receiver = target.beginImport()) {
      receiver.accept(export.next());
      latest = fill();
      for (byte[] chunk = export.next(); chunk != null; chunk = export.next()) {
        receiver.accept(chunk);
      }
      receiver.finish();
    }
    assertThat(target.head()).isEqualTo(latest);
    assertThat(Rows.scan(target.snapshot(latest), STOCK))
        .isEqualTo(Rows.scan(shard().snapshot(latest), STOCK));

    fill();
    assertThat(node.store.usage().logBytes()).isLessThan(5_000_000);
  }

  @Test
  void aSmallReplicaIsSentWithoutTheManyEpochsThatLeftItUnchanged() {
    TestNode quiet = new TestNode(simulation, "c", new StoreLimits(1 << 30, 1 << 30, 0));
    Shard source = quiet.store.create(0);
    Rows.put(source, STOCK, "lamp", "5");
    for (int epoch = 1; epoch <= 20_000; epoch++) {
      Stamp stamp = source.seal(new Stamp(1, epoch)).stamp();
      quiet.store.retain(new Retention(stamp, epoch, new long[0], _ -> false));
    }
    settle();

    assertThat(TestNode.transfer(source, target, source.head())).isLessThan(1000);
    assertThat(Rows.scan(target.snapshot(source.head()), STOCK)).isEqualTo(Map.of("lamp", "5"));
  }

  @Test
  void theNumbersThatARecoverySkipsDoNotCountAsMissedEpochs() {
    TestNode quiet = new TestNode(simulation, "c", new StoreLimits(1 << 30, 1 << 30, 0));
    Shard source = quiet.store.create(0);
    Rows.putAll(source, STOCK, Rows.keys(1000), _ -> "a".repeat(100));
    var _ = TestNode.transfer(source, target, source.seal(new Stamp(1, 1)).stamp());
    Stamp after = source.seal(new Stamp(2, 1L << 44)).stamp();
    quiet.store.retain(new Retention(after, after.epoch(), new long[0], _ -> false));
    Stamp last = source.seal(new Stamp(2, after.epoch() + 1)).stamp();

    assertThat(TestNode.transfer(source, target, last)).isLessThan(1000);
  }

  /** Writes so much that the rows end up in a segment, and the start of the log is deleted. */
  private Stamp fill(long... pins) {
    for (String letter : List.of("a", "b", "c")) {
      Rows.putAll(shard(), STOCK, Rows.keys(25_000), _ -> letter.repeat(100));
      commit(pins);
      settle();
    }
    return shard().head();
  }
}
