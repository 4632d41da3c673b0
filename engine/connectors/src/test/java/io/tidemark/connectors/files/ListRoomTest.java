package io.tidemark.connectors.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.ImmutableLongArray;
import io.tidemark.connectors.MemoryStore;
import io.tidemark.connectors.RealSurroundings;
import io.tidemark.connectors.SourceOptions;
import io.tidemark.connectors.Sources;
import io.tidemark.connectors.parquet.ValueRanges;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.source.FileList;
import io.tidemark.runtime.ObjectStore;
import io.tidemark.types.Column;
import io.tidemark.types.MemoryPool;
import io.tidemark.types.SqlType;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ListRoomTest {
  @AutoClose private final RealSurroundings node = new RealSurroundings();
  private final MemoryStore store = node.objectStore(Map.of());
  private final ListRoom room = new ListRoom(new MemoryPool(300 << 10));
  private final Relation.Source definition =
      Sources.source(
          List.of(new Column("id", SqlType.BIGINT)),
          "connector=files format=parquet url=file:///lake/");
  private final FilesSource source =
      FilesSource.of(definition, new SourceOptions(definition.options()));

  @Test
  void aListMayGrowOnlyIntoTheRoomThatOthersLeave() {
    FileLog log = new FileLog(files(1500), 1);
    log.files.forEach(file -> store.objects.put(file.name(), new byte[0]));
    ListRoom.Claim first = room.claim(source.place());
    ListRoom.Claim second = room.claim(source.place());
    var _ = look(first, log);

    assertThatThrownBy(() -> look(second, FileLog.of(null, 1)))
        .hasMessageContaining("too many files");
    first.close();
    assertThat(look(second, FileLog.of(null, 1)).failure()).hasMessageContaining("/lake/0.parquet");
  }

  @Test
  void aListThatIsTooLargeAlreadyIsStillLookedAfter() {
    FileLog log = new FileLog(files(3000), 1);
    log.files.forEach(file -> store.objects.put(file.name(), new byte[0]));
    ListRoom.Claim claim = room.claim(source.place());

    assertThat(look(claim, log).files()).isNull();
    store.objects.put("new.parquet", new byte[0]);
    assertThatThrownBy(() -> look(claim, log)).hasMessageContaining("too many files");
  }

  @Test
  void aHeapOf256MegabytesHasRoomForTheMostFiles() {
    ObjectStore.Version typical = new ObjectStore.Version("n".repeat(75), 1, "v".repeat(34));
    ListRoom.Claim claim = new ListRoom(new MemoryPool(64 << 20)).claim(source.place());

    claim.require(FileFolder.MOST_FILES * ListRoom.bytesOf(typical));
    assertThatThrownBy(() -> claim.require(129 << 20)).hasMessageContaining("too many files");
  }

  @Test
  void rangesKeepTheirValuesInTheirCompactForm() {
    ImmutableLongArray triples =
        ImmutableLongArray.of(0, Long.MIN_VALUE, Long.MAX_VALUE, 300, -7, 5);
    ValueRanges ranges = new ValueRanges(triples);

    assertThat(ranges.triples()).isEqualTo(triples);
    assertThat(ranges.meet(new ValueRanges(ImmutableLongArray.of(300, 5, 9)))).isTrue();
    assertThat(ranges.meet(new ValueRanges(ImmutableLongArray.of(1, 0, 0, 300, 6, 9)))).isFalse();
  }

  @Test
  void theVersionsOfAListShareTheFilesThatTheyHaveInCommon() {
    FileList earlier = FileLog.pack(files(1000));
    FileList later = FileLog.pack(files(1001));

    assertThat(FileLog.of(later, 1).ends()).containsExactly(1001);
    assertThat(FileLog.of(later, 1).files.get(700)).isSameAs(FileLog.of(earlier, 1).files.get(700));
  }

  private FileSurvey.Result look(ListRoom.Claim claim, FileLog log) {
    return new FileSurvey(source, claim, node).look(log, new long[0], 0, false, () -> false);
  }

  /** They have the version that the store gives to an empty object. */
  private static List<FoundFile> files(int count) {
    return IntStream.range(0, count)
        .mapToObj(i ->
            new FoundFile(
                new ObjectStore.Version(i + ".parquet", 0, "1"),
                i,
                i,
                new int[] {1},
                new int[] {i},
                new ValueRanges(ImmutableLongArray.of()),
                FoundFile.Fate.PRESENT,
                0))
        .toList();
  }
}
