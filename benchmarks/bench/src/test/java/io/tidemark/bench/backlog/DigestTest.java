package io.tidemark.bench.backlog;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

class DigestTest {
  private static Digest of(String... rows) throws SQLException {
    return Digest.of(List.of(rows)::forEach);
  }

  @Test
  void orderDoesNotMatter() throws SQLException {
    assertThat(of("a\t1", "b\t2", "a\t1").differenceFrom(of("b\t2", "a\t1", "a\t1"))).isEmpty();
  }

  @Test
  void aRepeatedOrMissingRowIsNamed() throws SQLException {
    assertThat(of("a", "b", "b").differenceFrom(of("a", "b")))
        .contains("3 rows for 2 expected; [b] is extra");
    assertThat(of().differenceFrom(of(""))).contains("0 rows for 1 expected; [] is missing");
  }

  @Test
  void valuesThatSwappedRowsAreNoticed() throws SQLException {
    assertThat(of("a\t1", "b\t2").differenceFrom(of("a\t2", "b\t1"))).isPresent();
  }
}
