package io.tidemark.connectors.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.source.ChangePosition;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ChangePositionsTest {
  private static ChangePosition read(String source) {
    byte[] bytes = source.getBytes(UTF_8);
    return new ChangePositions().of(new JsonValue(bytes, 0, bytes.length), "u", 0, 0);
  }

  private static ChangePosition postgres(String db, long millis, long id, Long commit, long lsn) {
    return read(
        """
        {"connector":"postgresql","db":"%s","ts_ms":%d,"txId":%d,"lsn":%d,"sequence":"[%s,\\"%d\\"]"}
        """
            .formatted(db, millis, id, lsn, commit == null ? null : "\\\"" + commit + "\\\"", lsn));
  }

  private static ChangePosition mysql(long millis, int file, long offset, String gtid) {
    return read(
        """
        {"connector":"mysql","ts_ms":%d,"file":"binlog.%06d","pos":%d,"gtid":%s}
        """
            .formatted(millis, file, offset, gtid == null ? null : '"' + gtid + '"'));
  }

  @ParameterizedTest
  @CsvSource({
    "an earlier transaction, a, 40, 6, 400, 450, true",
    "one of the same millisecond, a, 50, 6, 400, 450, true",
    "the first after a start, a, 40, 6, , 450, true",
    "one that wrote later and committed earlier, a, 40, 8, 400, 600, true",
    "an earlier change of the transaction, a, 50, 7, 500, 540, true",
    "the change itself, a, 50, 7, 500, 550, false",
    "a later change of the transaction after a restart, a, 50, 7, 400, 560, false",
    "one that wrote earlier and committed later, a, 50, 6, 560, 450, false",
    "the same as the first after a start, a, 50, 6, , 450, false",
    "one of a restored database, a, 60, 6, 400, 450, false",
    "one after the clock was set back, a, 40, 8, 560, 600, false",
    "one of another database, b, 40, 6, 400, 450, false"
  })
  void ofPostgres(
      String what, String db, long millis, long id, Long commit, long lsn, boolean repeat) {
    assertThat(postgres(db, millis, id, commit, lsn).precedes(postgres("a", 50, 7, 500L, 550)))
        .as(what)
        .isEqualTo(repeat);
  }

  @ParameterizedTest
  @CsvSource({
    "an earlier file, 1000, 6, 900, , , true",
    "a later file, 1000, 8, 100, , , false",
    "a log that was reset, 2000, 1, 100, , , false",
    "an earlier GTID, 1000, 7, 400, u:4, u:5, true",
    "a later GTID in another server's log, 1000, 2, 400, u:6, u:5, false",
    "the same from a statement that began earlier, 500, 2, 400, u:6, u:5, false",
    "a lower GTID later in the log, 500, 7, 600, u:4, u:5, false",
    "a GTID of another server, 1000, 2, 400, v:1, u:5, false"
  })
  void ofMySql(
      String what, long millis, int file, long offset, String gtid, String known, boolean repeat) {
    assertThat(mysql(millis, file, offset, gtid).precedes(mysql(1000, 7, 500, known)))
        .as(what)
        .isEqualTo(repeat);
  }

  @ParameterizedTest
  @CsvSource({
    "sqlserver, commit_lsn, 00000027:00000f58:0005, 00000028:00000010:0001",
    "oracle, commit_scn, 999, 1000"
  })
  void ofDatabasesThatNameTheCommit(String connector, String field, String first, String second) {
    String source = "{\"connector\":\"" + connector + "\",\"ts_ms\":%d,\"" + field + "\":\"%s\"}";
    ChangePosition earlier = read(source.formatted(50, first));
    ChangePosition later = read(source.formatted(50, second));
    assertThat(earlier.precedes(later)).isTrue();
    assertThat(later.precedes(earlier)).isFalse();
    assertThat(read(source.formatted(40, second)).precedes(later)).isFalse();
    assertThat(read(source.formatted(60, first)).precedes(later)).as("restored").isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "null",
        "\"text\"",
        "{\"connector\":\"postgresql\",\"lsn\":5}",
        "{\"connector\":\"postgresql\",\"ts_ms\":5,\"lsn\":1e400}",
        "{\"connector\":\"mysql\",\"ts_ms\":5,\"file\":[],\"pos\":4}",
        "{\"connector\":\"other\",\"ts_ms\":5,\"lsn\":5}"
      })
  void whatCannotBeReadIsNoPosition(String source) {
    assertThat(read(source)).isNull();
  }
}
