package io.tidemark.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ProtocolTest extends GatewayFixture {
  @Test
  void declinesTlsAndGoesOnInTheClear() throws IOException {
    try (WireClient other = new WireClient(gateway.address())) {
      assertThat(other.untyped(80877103).nextByte()).isEqualTo('N');
      assertThat(other.startup("tidemark").untilReady()).contains("TimeZone=UTC", "key", "ready I");
    }
  }

  @Test
  void offersItsOwnVersionToANewerClient() throws IOException {
    try (WireClient other = new WireClient(gateway.address())) {
      other.untyped((3 << 16) + 2, "user", "tidemark", "options", "-c max_staleness=2s", "");
      assertThat(other.untilReady()).startsWith("v").endsWith("ready I");
      assertThat(other.value("SHOW max_staleness")).isEqualTo("2s");
    }
  }

  @Test
  void refusesAnUnknownUser() throws IOException {
    try (WireClient other = new WireClient(gateway.address())) {
      assertThat(other.startup("bob").untilReady()).containsExactly("FATAL 28000", "closed");
    }
  }

  @Test
  void refusesAnOversizedMessageWithoutWaitingForIt() throws IOException {
    assertThat(client.raw('Q', 1 << 30).untilReady()).containsExactly("FATAL 54000", "closed");
  }

  @Test
  void endsTheConnectionOnAnUnknownMessage() throws IOException {
    assertThat(client.message('?').untilReady()).containsExactly("FATAL 08P01", "closed");
  }

  @Test
  void survivesTruncatedFieldsAndInvalidText() throws IOException {
    assertThat(client.message('P', "").sync()).containsExactly("ERROR 08P01", "ready I");
    assertThat(client.message('Q', new byte[] {(byte) 0xff, 0}).untilReady())
        .containsExactly("ERROR 22021", "ready I");
    assertThat(client.value("SELECT 1")).isEqualTo("1");
  }

  @Test
  void answersEveryMangledExchangeOrHangsUp() throws IOException {
    Random random = new Random(7);
    byte[] bind =
        WireClient.encode("", "s", (short) 1, (short) 1, (short) 1, 8, 3L, (short) 1, (short) 1);
    client.parse("s", "SELECT label FROM numbers WHERE n = $1").sync();
    for (int i = 0; i < 2000; i++) {
      byte[] mangled = Arrays.copyOf(bind, bind.length - random.nextInt(3));
      mangled[random.nextInt(mangled.length)] = (byte) random.nextInt();
      assertThat(client.message('B', mangled).execute("", 0).sync())
          .endsWith("ready I")
          .doesNotContain("ERROR XX000");
    }
  }

  @Test
  void readsMessagesThatArriveInPieces() throws IOException {
    client.run("SELECT 1").message('S').sendByteByByte();
    assertThat(client.untilReady())
        .containsExactly("parsed", "bound", "row 1", "SELECT 1", "ready I");
  }

  @Test
  void runsTheStatementsOfAStringUntilOneFails() throws IOException {
    assertThat(client.query("SELECT 1; SELECT * FROM nothing; SELECT 3"))
        .containsExactly("columns", "row 1", "SELECT 1", "ERROR 42P01", "ready I");
    assertThat(client.query("SELECT 1; SELEC")).containsExactly("ERROR 42601", "ready I");
    assertThat(client.query(" ; ")).containsExactly("empty", "ready I");
    assertThat(client.run("").sync()).containsExactly("parsed", "bound", "empty", "ready I");
  }

  @Test
  void skipsToSyncAfterAnError() throws IOException {
    assertThat(client.run("SELECT * FROM nothing").run("SELECT 1").sync())
        .containsExactly("ERROR 42P01", "ready I");
    assertThat(client.run("SELECT 2").sync()).contains("row 2");
  }

  @Test
  void skipsSimpleQueriesToo() throws IOException {
    String lookUp = "SELECT label FROM numbers WHERE n = 2";
    for (int i = 0; i < 3; i++) {
      assertThat(client.value(lookUp)).isEqualTo("number 2");
    }
    client.parse("", "SELEC").send();
    assertThat(client.next()).startsWith("ERROR 42601");
    for (int i = 0; i < 20; i++) {
      client.message('Q', lookUp).send();
      // The short path takes only a query that arrives by itself.
      LockSupport.parkNanos(10_000_000);
    }
    assertThat(client.sync()).containsExactly("ready I");
  }

  @Test
  void sendsAPortalInPages() throws IOException {
    client.query("BEGIN");
    assertThat(client.parse("", "SELECT n FROM numbers").bind("p", "").execute("p", 2).sync())
        .containsExactly("parsed", "bound", "row 1", "row 2", "suspended", "ready T");
    assertThat(client.execute("p", 2).execute("p", 2).sync())
        .containsExactly("row 3", "row 4", "suspended", "row 5", "SELECT 1", "ready T");
    client.query("COMMIT");
    assertThat(client.execute("p", 0).sync()).containsExactly("ERROR 34000", "ready I");
  }

  @Test
  void keepsStatementsByNameUntilTheyAreDeallocated() throws IOException {
    client.parse("s", "SELECT label FROM numbers WHERE n = $1").sync();
    assertThat(client.bind("", "s", "2").execute("", 0).sync()).contains("row number 2");
    assertThat(client.bind("", "s", "two").sync()).startsWith("ERROR 22P02");
    assertThat(client.parse("s", "SELECT 1").sync()).startsWith("ERROR 42P05");
    client.query("DEALLOCATE s");
    assertThat(client.bind("", "s", "2").sync()).startsWith("ERROR 26000");
  }

  @Test
  void textsThatShareAPlanKeepTheirOwnConstantsAndErrors() throws IOException {
    assertThat(client.value("SELECT label FROM numbers WHERE n = 2")).isEqualTo("number 2");
    assertThat(client.run("SELECT label FROM numbers WHERE n = 4").sync()).contains("row number 4");
    assertThat(client.query("SELECT label FROM numbers WHERE n = 'x'")).startsWith("ERROR 22P02");
    assertThat(client.value("SELECT n > 2 FROM numbers GROUP BY n > 2 ORDER BY 1")).isEqualTo("f");
  }

  @Test
  void answersALongPipelineInOrder() throws Exception {
    client.parse("s", "SELECT $1::int");
    for (int i = 0; i < 3000; i++) {
      client.bind("", "s", "" + i).execute("", 0);
    }
    assertThat(client.sync().stream().filter(line -> line.startsWith("row")))
        .containsExactlyElementsOf(IntStream.range(0, 3000).mapToObj(i -> "row " + i).toList());
  }

  @Test
  void aClientThatStopsReadingHoldsItsEpochAndBlocksNobody() throws Exception {
    cluster.rowCount = 20_000;
    client.message('Q', "SELECT n, '" + "x".repeat(2000) + "' FROM numbers").send();
    assertThat(client.next()).isEqualTo("columns");
    try (WireClient other = connect()) {
      assertThat(other.value("SELECT 1")).isEqualTo("1");
    }
    assertThat(cluster.holds).hasValue(1);
    assertThat(client.untilReady()).hasSize(20_002).endsWith("SELECT 20000", "ready I");
  }

  @Test
  void onlyTheRightKeyCancels() throws Exception {
    cluster.shardsSilent = true;
    client.message('Q', "SELECT count(*) FROM notes").send();
    until(() -> cluster.holds.get() == 1);
    client.cancel(client.cancelKey() ^ 1);
    assertThat(cluster.holds).hasValue(1);
    client.cancel(client.cancelKey());
    assertThat(client.untilReady()).endsWith("ERROR 57014", "ready I");
    assertThat(client.value("SELECT 1")).isEqualTo("1");
  }

  @Test
  void aStatementTimesOut() throws IOException {
    cluster.shardsSilent = true;
    client.query("SET statement_timeout = '20ms'");
    assertThat(client.query("SELECT count(*) FROM notes")).endsWith("ERROR 57014", "ready I");
  }

  @Test
  void tellsToolsWhatItIs() throws IOException {
    assertThat(client.value("SELECT version()")).startsWith("PostgreSQL 15");
    assertThat(client.value("SELECT current_user, current_database(), current_schema()"))
        .isEqualTo("tidemark|tidemark|public");
    assertThat(client.value("SELECT current_setting('server_version_num')::int + 1"))
        .isEqualTo("150001");
  }

  @Test
  void copiesOut() throws IOException {
    assertThat(
            client.query("COPY (SELECT * FROM numbers WHERE n = 1) TO STDOUT (FORMAT csv, HEADER)"))
        .containsExactly("copy out", "n,label\n", "1,number 1\n", "copy done", "COPY 1", "ready I");
  }

  @Test
  void aCopyWithOneBadLineWritesNothing() throws IOException {
    assertThat(client.message('Q', "COPY notes FROM STDIN").next()).isEqualTo("copy in");
    client.message('d', "1\ta\nx\tb\n".getBytes(StandardCharsets.UTF_8)).message('c');
    assertThat(client.untilReady()).containsExactly("ERROR 22P02", "ready I");
    assertThat(cluster.writes).isEmpty();

    client.run("COPY notes FROM STDIN").message('S');
    client.message('d', "1\ta\n2\tb\n".getBytes(StandardCharsets.UTF_8)).message('c');
    assertThat(client.sync()).containsExactly("parsed", "bound", "copy in", "COPY 2", "ready I");
    assertThat(cluster.writes).hasSize(1);
  }

  @Test
  void aQueryInTheMiddleOfACopyEndsTheConnection() throws IOException {
    client.message('Q', "COPY notes FROM STDIN").message('Q', "SELECT 1");
    assertThat(client.untilReady()).containsExactly("copy in", "FATAL 08P01", "closed");
  }

  @Test
  void optionsMayEscapeSpacesAndAnEmptyDatabaseIsTheUsers() throws IOException {
    try (WireClient other = new WireClient(gateway.address())) {
      other.untyped(
          3 << 16,
          "user",
          "tidemark",
          "database",
          "",
          "options",
          "-c application_name=a\\ b\\\\ -c jit=off",
          "");
      assertThat(other.untilReady()).contains("application_name=a b\\", "ready I");
    }
  }

  @Test
  void aPortalEndsWithItsBlockThoughAnotherBeginsAtOnce() throws IOException {
    client.query("BEGIN");
    client.parse("", "SELECT n FROM numbers").bind("p", "").execute("p", 2).sync();
    client.query("COMMIT; BEGIN");
    assertThat(client.execute("p", 2).sync()).containsExactly("ERROR 34000", "ready E");
  }
}
