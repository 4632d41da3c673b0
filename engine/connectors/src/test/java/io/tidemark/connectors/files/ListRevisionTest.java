package io.tidemark.connectors.files;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.ImmutableLongArray;
import io.tidemark.connectors.parquet.ValueRanges;
import io.tidemark.plan.catalog.FilePlace;
import io.tidemark.runtime.ObjectStore;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ListRevisionTest {
  private static final FileNames NONE = new FileNames(Set.of(), List.of());

  @ParameterizedTest
  @CsvSource({
    "new/a.parquet, done/a.parquet, false, true",
    "new/01/a.parquet, done/2027/01/a.parquet, false, true",
    "new/a.parquet, done/a.parquet, true, false",
    "fees-01.parquet, fees-02.parquet, false, false",
    "01/fees.parquet, 02/fees.parquet, false, false"
  })
  void inS3EqualBytesAreAMoveOnlyUnderTheSameNameAndNumbers(
      String from, String to, boolean expires, boolean isMove) {
    ListRevision next =
        new ListRevision(
            new FilePlace(Map.of("url", "s3://lake/fees"), ""),
            expires ? new FileNames(Set.of(from), List.of()) : NONE,
            NONE,
            null,
            List.of(file(from)),
            1);
    next.miss(0);
    next.finish(
        List.of(new FileInspector.Finding(file(to), new long[1], true)), (_, _) -> Map.of());

    assertThat(next.files).map(FoundFile::name).containsExactly(isMove ? to : from);
    assertThat(next.refusals()).hasSize(isMove ? 0 : 1);
  }

  private static FoundFile file(String name) {
    return new FoundFile(
        new ObjectStore.Version(name, 100, "etag"),
        1,
        1,
        new int[] {2},
        new int[1],
        new ValueRanges(ImmutableLongArray.of()),
        FoundFile.Fate.PRESENT,
        0);
  }
}
