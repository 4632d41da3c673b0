package io.tidemark.checker.workload;

import io.tidemark.checker.history.Clock;
import io.tidemark.checker.history.Entry;
import io.tidemark.checker.schema.Reload;
import io.tidemark.checker.schema.Schema;
import java.io.IOException;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.postgresql.PGConnection;

/** Rewrites the large table again and again, in each way and through any gateway. */
final class Reloader extends Client {
  private final List<Session> sessions = sessions();
  private int version = Schema.FIRST_VERSION;

  Reloader(List<String> gateways, Consumer<Entry> history) {
    super(gateways, history);
  }

  @Override
  void step() {
    Clock.sleepMillis(500 + below(2000));
    version++;
    Reload how = anyOf(List.of(Reload.values()));
    history.accept(
        new Entry.LargeWrite(anyOf(sessions).call(open -> send(open, how)), version, how));
  }

  private void send(Connection open, Reload how) throws SQLException, IOException {
    if (how == Reload.UPDATE) {
      Session.change(open, Reload.update(version), Reload.ROWS);
      return;
    }
    open.setAutoCommit(false);
    Session.execute(open, Reload.mark("bulk", version));
    if (how == Reload.UPSERT) {
      for (String sql : Reload.upserts(version)) {
        Session.execute(open, sql);
      }
    } else {
      LongStream repeated = how == Reload.DUPLICATE ? LongStream.of(0) : LongStream.empty();
      String rows =
          Reload.rows(version, LongStream.concat(LongStream.range(0, Reload.ROWS), repeated));
      Session.execute(open, "TRUNCATE check_bulk");
      open.unwrap(PGConnection.class).getCopyAPI().copyIn(Reload.COPY_IN, new StringReader(rows));
    }
    open.commit();
    open.setAutoCommit(true);
  }
}
