package io.tidemark.dataflow.lane;

import io.tidemark.dataflow.bytes.Counts;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.dataflow.graph.Node;
import io.tidemark.dataflow.layout.CountedRows;
import io.tidemark.dataflow.time.Agenda;
import io.tidemark.dataflow.time.Appointments;
import io.tidemark.dataflow.time.ChunkAgenda;
import io.tidemark.dataflow.time.Lifetimes;
import io.tidemark.dataflow.time.RowAgenda;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import java.util.List;

/** Passes on rows while their conditions on {@code now()} hold, and remembers when that changes. */
final class ExpiringRunner implements NodeRunner {
  private final CountedRows arriving;
  private final CountedRows leaving;
  private final Lifetimes lifetimes;
  private final Agenda agenda;
  private final Appointments appointments = new Appointments();
  private final BytesVector presentCounts = new BytesVector();

  ExpiringRunner(Node.Expiring node) {
    arriving = new CountedRows(node.input().types(), node.input().key());
    leaving = new CountedRows(node.outputTypes(), List.of());
    lifetimes = new Lifetimes(node.conditions(), node.outputTypes().size());
    agenda = node.retractable() ? new RowAgenda(node.table()) : new ChunkAgenda(node.table());
  }

  @Override
  public void run(Turn turn, List<Records> inputs, Audience audience) {
    agenda.takeDue(
        turn.timeMicros(),
        turn.state(),
        (rows, counts) -> audience.publish(leaving.decode(rows, counts)));
    Records records = inputs.getFirst();
    if (records.size() > 0) {
      admit(arriving.decode(records.keys, records.values), turn, audience);
    }
  }

  private void admit(Batch batch, Turn turn, Audience audience) {
    long now = turn.timeMicros();
    BytesVector rows = leaving.encodeRows(batch);
    lifetimes.measure(batch);
    appointments.clear();
    presentCounts.clear();
    for (int row = 0; row < batch.size(); row++) {
      long start = lifetimes.start(row);
      long end = lifetimes.end(row);
      boolean ahead = end > Math.max(start, now);
      Counts.append(presentCounts, ahead && start <= now ? batch.weight(row) : 0);
      if (ahead && start > now) {
        appointments.add(start, row, batch.weight(row));
      }
      if (ahead && end != Lifetimes.NEVER) {
        appointments.add(end, row, -batch.weight(row));
      }
    }
    agenda.add(appointments, rows, now, turn.state());
    audience.publish(presentCounts.hasNulls ? leaving.decode(rows, presentCounts) : batch);
  }
}
