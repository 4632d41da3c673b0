package io.tidemark.connectors.registry;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.connectors.SourceOptions;
import io.tidemark.connectors.json.ValueParser;
import io.tidemark.connectors.protobuf.ProtobufLanguage;
import io.tidemark.connectors.registry.ColumnAliases.Alias;
import io.tidemark.connectors.registry.SchemaLanguage.Versions;
import io.tidemark.plan.source.UnfilledColumn;
import io.tidemark.types.Column;
import io.tidemark.types.SqlType;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The option for aliases shows what an earlier release has missed. */
class FilledColumnsTest {
  private static final Alias RENAME = new Alias("cents", "amount");
  private static final Versions SALES =
      new Versions(
          List.of(List.of("syntax = \"proto3\"; message Sale { int64 id = 1; int64 amount = 2; }")),
          true);

  private record OneSubject(Versions ofTopic) implements FilledColumns.Subjects {
    @Override
    public Versions named(String subject) {
      return ofTopic;
    }
  }

  private static FilledColumns<?> with(Alias... aliases) {
    return new FilledColumns<>(
        new SchemaRegistry(
            new SourceOptions(Map.of("registry", "http://never-asked.invalid", "topic", "t")),
            false),
        new ProtobufLanguage(),
        new LateRenames(
            List.of(new Column("id", SqlType.BIGINT), new Column("cents", SqlType.BIGINT)),
            ValueParser.DEFAULT.rules(),
            new ColumnAliases(List.of(aliases), List.of()),
            _ -> false));
  }

  private static void assertOnlyTheRenameFills(Set<UnfilledColumn> unfilled, Versions today) {
    OneSubject subject = new OneSubject(today);
    assertThat(with().among(unfilled, subject)).isEmpty();
    assertThat(with(new Alias("cents", "cents")).among(unfilled, subject)).isEmpty();
    assertThat(with(RENAME).among(unfilled, subject))
        .extracting(UnfilledColumn::column)
        .containsExactly("cents");
  }

  @Test
  void theOptionIsSetBeforeTheRegistryFirstAnswers() {
    assertOnlyTheRenameFills(with(RENAME).allUnfilledIn(SALES), SALES);
  }

  @Test
  void theTopicHasNoSubject() {
    assertOnlyTheRenameFills(with().allUnfilledIn(Versions.NONE), Versions.NONE);
  }

  @Test
  void theVersionHasBeenDeleted() {
    assertOnlyTheRenameFills(with().allUnfilledIn(SALES), Versions.NONE);
  }
}
