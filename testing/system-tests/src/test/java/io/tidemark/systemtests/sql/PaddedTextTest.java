package io.tidemark.systemtests.sql;

import io.tidemark.systemtests.SharedCluster;
import io.tidemark.testkit.LocalCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;

/** The type {@code char(n)}, beside PostgreSQL. */
@SharedCluster
class PaddedTextTest {
  private static final List<String> MODES =
      List.of(
          "&preferQueryMode=simple",
          "&stringtype=unspecified",
          "&prepareThreshold=-1&binaryTransferEnable=1042");

  @Test
  void statementsGivePostgresAnswers(LocalCluster shared) throws IOException, SQLException {
    SoftAssertions softly = new SoftAssertions();
    PreparedAnswers answers = new PreparedAnswers("a ");
    try (Servers servers = Servers.beside(shared)) {
      answers.compare(servers, "padded-statements.txt", MODES, softly);
      try (Connection untyped =
          DriverManager.getConnection(servers.cluster().jdbcUrl(0) + "&stringtype=unspecified")) {
        answers.answer(untyped, "create table q (id int, c char(3), d char(5), t text)");
        answers.answer(untyped, "insert into q values (1, 'a', 'a', 'a')");
        for (String condition : List.of("c = ? and t = $1", "d = ? and length($1) = 1")) {
          softly
              .assertThat(answers.answer(untyped, "select id from q where " + condition))
              .as(condition)
              .containsExactly("0A000");
        }
      }
    }
    softly.assertAll();
  }
}
