package io.tidemark.checker.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MirrorTest {
  private final Mirror mirror = new Mirror();

  @Test
  void addsUpChangesApartFromItsCopy() throws SQLException {
    play("4 insert 1; 4 insert 1; 4 commit; 4 pin");
    Mirror saved = mirror.copy();
    play("6 delete 1; 6 insert 2; 6 commit; 7 commit");

    assertThat(mirror.rows()).containsExactlyInAnyOrder(new long[] {1}, new long[] {2});
    assertThat(saved.rows()).containsExactly(new long[] {1}, new long[] {1});
    assertThat(saved.epoch()).isEqualTo(4);
  }

  @ParameterizedTest
  @CsvSource({
    "5 delete 2, not there",
    "5 insert 2; 5 delete 1, after an insert",
    "4 insert 2, that is over",
    "5 insert 2; 6 commit, without their commit",
    "3 commit, goes back",
    "5 pin, not the last commit"
  })
  void refuses(String stream, String complaint) throws SQLException {
    play("4 insert 1; 4 commit");
    assertThatThrownBy(() -> play(stream)).hasMessageContaining(complaint);
  }

  private void play(String stream) throws SQLException {
    for (String row : Splitter.on("; ").split(stream)) {
      List<String> words = Splitter.on(' ').splitToList(row);
      mirror.apply(
          Long.parseLong(words.get(0)),
          words.get(1),
          words.stream().skip(2).mapToLong(Long::parseLong).toArray());
    }
  }
}
