package io.tidemark.connectors.files;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.connectors.RealSurroundings;
import io.tidemark.connectors.SourceOptions;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.RelationHeader;
import io.tidemark.plan.source.FileCopies;
import io.tidemark.types.Batch;
import io.tidemark.types.Column;
import io.tidemark.types.LongVector;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Release 0.6.0 listed a compaction's output beside its inputs. */
class ListReviewTest {
  private static final List<Column> COLUMNS = List.of(new Column("id", SqlType.BIGINT));

  @AutoClose private final RealSurroundings node = new RealSurroundings();
  private FileLog log = FileLog.of(null, 1);

  @ParameterizedTest
  @CsvSource({"skip_files, old*, 200", "skip_files, merged*, 200", "distinct_files, merged*, 400"})
  void itMarksTheViewsOnceAndBarsNewOnesUntilTheUserDecides(
      String option, String names, long rows) {
    write("old0", 0, 100);
    write("old1", 100, 200);
    write("merged", 0, 200);
    look("distinct_files", "*");
    log = new FileLog(log.files.stream().filter(FoundFile::hasRows).toList(), 1);

    assertThat(look("skip_files", "").doubts())
        .singleElement()
        .asString()
        .contains("merged.parquet has just the rows");
    FileSurvey.Result later = look("skip_files", "");
    assertThat(later.files()).isNull();
    assertThat(later.failure()).hasMessageContaining("has just the rows");

    assertThat(look(option, names).failure()).isNull();
    assertThat(FoundFile.rowsIn(log.files.stream().filter(file -> !file.isVoid()).toList()))
        .isEqualTo(rows);
  }

  private FileSurvey.Result look(String option, String names) {
    var options = Map.of("url", "file:///lake/", "format", "parquet", option, names);
    FilesSource source =
        FilesSource.of(
            new Relation.Source(
                new RelationId(1000),
                RelationHeader.inPublic("orders"),
                COLUMNS,
                List.of(),
                options,
                false),
            new SourceOptions(options));
    try (ListRoom.Claim room = ListRoom.of(node).claim(source.place())) {
      FileSurvey.Result result =
          new FileSurvey(source, room, node).look(log, log.ends(), 2000, false, () -> false);
      log = result.files() == null ? log : FileLog.of(result.files(), 1);
      return result;
    }
  }

  private void write(String name, long from, long to) {
    LongVector ids = new LongVector();
    LongStream.range(from, to).forEach(ids::add);
    var file = Map.of("format", "parquet", "url", "file:///lake/%s.parquet".formatted(name));
    try (FileCopies.Output out = new ParquetCopies(node).write(file, COLUMNS, _ -> {})) {
      out.add(new Batch(new Vector[] {ids}, ids.size));
      out.finish();
    }
  }
}
