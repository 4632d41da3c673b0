package io.tidemark.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.connectors.SourceOptions;
import io.tidemark.connectors.Sources;
import io.tidemark.connectors.registry.SchemaLanguage.Versions;
import io.tidemark.plan.ColumnDefault;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Relation;
import io.tidemark.types.Column;
import io.tidemark.types.SqlType;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A topic's schemas show which columns release 0.4.0 may have misread. */
class OldReadingsTest {
  private static final List<Column> COLUMNS =
      List.of(
          new Column("k", SqlType.TEXT),
          new Column("id", SqlType.BIGINT),
          new Column("cents", SqlType.BIGINT));

  private List<ColumnDefault> defaults = List.of();
  private Versions keys = versions();

  private static Versions versions(String... texts) {
    return new Versions(Stream.of(texts).map(List::of).toList(), true);
  }

  private List<String> misread(String options, String... texts) {
    return misread(options, versions(texts), versions(texts));
  }

  private List<String> misread(String options, Versions values, Versions byFirstImports) {
    Relation.Source source =
        Sources.source(COLUMNS, "topic=t key_version=4 registry=http://localhost format=" + options)
            .widened(COLUMNS, defaults);
    return new SourceFormat(source, new SourceOptions(source.options()))
        .misreadIn(values, keys, () -> byFirstImports).stream()
            .map(defect -> Objects.toString(defect.column(), "rows"))
            .toList();
  }

  private static String message(String fields) {
    return "syntax = \"proto3\"; message Sale { int64 id = 1; " + fields + " }";
  }

  private static String record(String field, String alias) {
    return """
    {"type": "record", "name": "Sale", "fields": [{"name": "%s", "type": "long", "aliases": ["%s"]}]}\
    """
        .formatted(field, alias);
  }

  @Test
  void ordinaryChangesAreNotMarked() {
    assertThat(
            misread(
                "protobuf",
                message(""),
                message("int64 amount = 2;"),
                message("int64 cents = 2; float weight = 3;")))
        .isEmpty();
    assertThat(
            misread(
                "protobuf",
                message("int64 cents = 2;") + " message Batch { repeated Sale sales = 1; }"))
        .isEmpty();
    assertThat(misread("avro", record("amount", "sum"), record("cents", "amount"))).isEmpty();
  }

  @Test
  void numbersThatAreUsedAgainFloatsAndEnvelopesAre() {
    assertThat(
            misread(
                "protobuf", message("int64 cents = 2;"), message(""), message("int64 tax = 2;")))
        .containsExactly("cents");
    assertThat(misread("protobuf", message("float cents = 2;"))).containsExactly("cents");
    assertThat(
            misread(
                "protobuf",
                "syntax = \"proto3\"; message Event { Sale data = 1; } message Sale { int64 id = 1; int64 cents = 2; }"))
        .containsExactly("rows");
  }

  @Test
  void aDefaultIsMarkedIfItsEscapesWereMisread() {
    String schema =
        "message Sale { optional int64 id = 1; optional string k = 2 [default = \"%s\"]; }";
    assertThat(misread("protobuf", schema.formatted("caf\\303\\251"))).containsExactly("k");
    assertThat(misread("protobuf", schema.formatted("café\\n"))).isEmpty();
  }

  @Test
  void anImportIsMarkedWhereItsOlderVersionDiffers() {
    String schema = "syntax = \"proto3\"; message Sale { Id id = 1; Note k = 2; }";
    String common =
        "syntax = \"proto3\"; enum Id { NONE = 0; } message Note { string text = 1; %s }";
    assertThat(
            misread(
                "protobuf",
                new Versions(List.of(List.of(common.formatted("string by = 2;"), schema)), true),
                new Versions(List.of(List.of(common.formatted(""), schema)), true)))
        .containsExactly("k");
  }

  @Test
  void soAreAliasesInChainsAndUnionsUnlessTheSourceDeclaredThem() {
    String[] chain = {record("amount", "sum"), record("price", "amount"), record("cents", "price")};
    assertThat(misread("avro", chain)).containsExactly("cents");
    assertThat(misread("avro aliases=cents=amount", chain)).isEmpty();
    assertThat(
            misread(
                "avro", "[" + record("amount", "sum") + "]", "[" + record("cents", "amount") + "]"))
        .containsExactly("cents");
  }

  @Test
  void anAddedColumnMayHaveMissedARenameOrChangedAKey() {
    Expr.Literal none = new Expr.Literal(null, SqlType.BIGINT);
    defaults = List.of(new ColumnDefault(2, none, none));
    assertThat(misread("protobuf", message(""), message("int64 cents = 2;"))).isEmpty();
    assertThat(misread("protobuf", message("int64 amount = 2;"), message("int64 cents = 2;")))
        .containsExactly("cents");
    keys = versions(message("int64 cents = 2;"));
    assertThat(misread("protobuf key_column=k", message(""))).containsExactly("k");
  }
}
