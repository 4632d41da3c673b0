package io.tidemark.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.query.write.Upload;
import io.tidemark.query.write.WaitingPins;
import java.lang.reflect.Proxy;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WaitingPinsTest {
  private static final int ROWS_AT_ONCE = 100;

  /** Admits everything, but only a few rows as an ordinary write. */
  private static final WriteAdmission ADMISSION =
      (WriteAdmission)
          Proxy.newProxyInstance(
              WriteAdmission.class.getClassLoader(),
              new Class<?>[] {WriteAdmission.class},
              (_, method, arguments) ->
                  method.getName().equals("fitsAtOnce")
                      ? ((WriteAdmission.Demand) arguments[0]).rows() <= ROWS_AT_ONCE
                      : method.invoke(WriteAdmission.UNLIMITED, arguments));

  private final Database database = Database.onHeap(1).create("CREATE TABLE t (id int)");
  private final Client client = new Client(database);
  private long timeMicros;

  @ParameterizedTest
  @ValueSource(ints = {2 * ROWS_AT_ONCE, 60_000})
  void noLargeWriteBeginsWhileAPinWaits(int rows) {
    byte[] load =
        client.request(
            new Upload(request -> CompletableFuture.completedFuture(send(request).toBytes())),
            "INSERT INTO t SELECT generate_series(1, %d)".formatted(rows));
    send(WaitingPins.request());

    assertThat(send(load)).isEqualTo(WriteResult.LOCKED);
    assertThat(send(client.request("INSERT INTO t VALUES (0)"))).isEqualTo(WriteResult.done(1));

    timeMicros += 4_000_000;
    assertThat(send(load)).isEqualTo(WriteResult.done(rows));
    assertThat(client.query("SELECT count(*) FROM t")).containsExactly(String.valueOf(rows + 1));
  }

  private WriteResult send(byte[] request) {
    return database.send(request, timeMicros, ADMISSION);
  }
}
