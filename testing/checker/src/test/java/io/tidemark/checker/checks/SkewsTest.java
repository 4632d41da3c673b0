package io.tidemark.checker.checks;

import static io.tidemark.checker.checks.Story.AMOUNT;
import static io.tidemark.checker.checks.Story.KEY;
import static io.tidemark.checker.checks.Story.row;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.checker.history.Entry;
import io.tidemark.checker.schema.Query;
import io.tidemark.checker.schema.Schema;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SkewsTest {
  private final Story story = new Story();

  @ParameterizedTest
  @CsvSource({"2, false", "4, true"})
  void viewThatHasAnEventButLacksAnEarlierOneOfTheOtherTopic(int seconds, boolean isBroken) {
    story.fault("kill");
    story.add(new Entry.Ingest(story.now(), Schema.PARTITIONS, 0, Schema.PARTITIONS, 1));
    story.passSeconds(seconds);
    story.ingestOneEvent();
    story.offsets(4, 1);
    assertThat(story.broken()).isEmpty();
    story.read(Query.GROUPS, 0, 4, row(KEY % Schema.GROUPS, 1, AMOUNT));
    assertThat(story.broken().contains("Sources in step")).isEqualTo(isBroken);
  }
}
