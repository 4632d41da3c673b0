package io.tidemark.connectors.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.connectors.MemoryStore;
import io.tidemark.plan.catalog.FilePlace;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** In the names, {@code #1} stands for an export's part, and {@code =2} for its count. */
class JobMarksTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "''           | a/#0                               | /lake/a/ is not whole: it has no file",
        "''           | a/#0 a/#1 a/_SUCCESS               | /lake/a/ is not whole: it has no file",
        "''           | a/#0 a/#2 a/=3                     | part-00001.tidemark.parquet is missing from its 3",
        "''           | =2 #0                              | part-00001.tidemark.parquet is missing from its 2",
        "''           | a/#0 a/=1 b/=1                     | /lake/b/ is not whole: part-00000",
        "''           | a/#0 a/#1 a/=1                     | mixed",
        "''           | a/#0 a/#1 a/=1 a/=2                | mixed",
        "_a.parquet   | _a.parquet/#0                      | is not whole",
        "''           | 1.parquet _temporary/0/2.parquet   | /lake/_temporary/ shows",
        "''           | 1.parquet _temporary_$folder$      | /lake/_temporary_$folder$ shows",
        "''           | 1.parquet __magic_job-7/x.pending  | /lake/__magic_job-7/ shows",
        "''           | 1.parquet .hive-staging_7/x        | /lake/.hive-staging_7/ shows",
        "*.parquet    | 1.parquet                          | a URL takes no pattern",
        "''           | a/d=1/1.parquet a/.spark-staging-7/x | /lake/a/.spark-staging-7/ shows"
      })
  void aJobThatIsNotWholeIsRefusedByName(String file, String names, String message) {
    assertThatThrownBy(() -> folder(file, names).listWhole()).hasMessageContaining(message);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "''                          | a/#0 a/#1 a/=2 b/#0 b/=1 b/_SUCCESS          | 3",
        "''                          | part-00001.parquet part-00003.snappy.parquet | 2",
        "''                          | 1.parquet _old/#1 .old/=2                    | 1",
        "''                          | a/1.parquet b/_temporary/0/2.parquet         | 1",
        "part-00001.tidemark.parquet | =3 #1                                        | 1"
      })
  void wholeExportsAndTheFoldersOfOtherWritersAreRead(String file, String names, int files) {
    assertThat(folder(file, names).listWhole()).hasSize(files);
  }

  private static FileFolder folder(String file, String names) {
    MemoryStore store = new MemoryStore();
    for (String name : names.split(" ", -1)) {
      store.create(
          name.replaceAll("#(\\d)$", "part-0000$1.tidemark.parquet")
              .replaceAll("=(\\d)$", "_tidemark_parts_$1"),
          new byte[0]);
    }
    return new FileFolder(FilePlace.of("test", Map.of("url", "file:///lake/" + file)), store);
  }
}
