package io.tidemark.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.catalog.Relation;
import io.tidemark.query.write.Reservation;
import io.tidemark.query.write.Upload;
import io.tidemark.types.RelationId;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReservationTest {
  private final Database database =
      Database.onHeap(1).create("CREATE TABLE t (n int); CREATE TABLE other (n int)");
  private final Client client = new Client(database);
  private final Relation.Table table = (Relation.Table) database.catalog().find("t").orElseThrow();
  private final Reservation.Holder holder = new Reservation.Holder(table, 7);
  private final Reservation.Holder rival = new Reservation.Holder(table, 8);
  private long timeMicros;

  @BeforeEach
  void reserve() {
    assertThat(insert()).isEqualTo(WriteResult.done(1));
    assertThat(send(holder.reserve()).hasBegun()).isTrue();
  }

  @Test
  void othersWaitUntilTheHolderHasCommitted() {
    byte[] update = holder.sign(client.scan(Upload.none(), "UPDATE t SET n = n + 1"));
    assertThat(insert()).isEqualTo(WriteResult.LOCKED);
    assertThat(send(rival.reserve())).isEqualTo(WriteResult.LOCKED);
    assertThat(send(client.request("INSERT INTO other VALUES (1)")).hasBegun()).isTrue();

    assertThat(send(update)).isEqualTo(WriteResult.done(1));
    send(holder.renewal());
    assertThat(insert()).isEqualTo(WriteResult.done(1));
  }

  @Test
  void aTransactionWithDdlWaitsToo() {
    byte[] insert = client.request("INSERT INTO t VALUES (1)");
    List<WriteResult> results = new ArrayList<>();
    database.runEpoch(
        new ArrayList<>(),
        timeMicros,
        target ->
            results.add(
                WriteResult.of(
                    database.requests.write(
                        insert, new RelationId(2000), target, WriteAdmission.UNLIMITED))));
    assertThat(results).containsExactly(WriteResult.LOCKED);
  }

  @Test
  void onlyTheHolderCanGiveItBack() {
    send(rival.release());
    assertThat(insert()).isEqualTo(WriteResult.LOCKED);
    send(holder.release());
    assertThat(insert()).isEqualTo(WriteResult.done(1));
  }

  @Test
  void itLapsesUnlessItIsRenewed() {
    timeMicros += 4_000_000;
    send(holder.renewal());
    timeMicros += 4_000_000;
    assertThat(insert()).isEqualTo(WriteResult.LOCKED);
    timeMicros += 2_000_000;
    assertThat(insert()).isEqualTo(WriteResult.done(1));
  }

  private WriteResult insert() {
    return send(client.request("INSERT INTO t VALUES (1)"));
  }

  private WriteResult send(byte[] request) {
    return database.send(request, timeMicros, WriteAdmission.UNLIMITED);
  }
}
