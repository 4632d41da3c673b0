package io.tidemark.bench.nexmark;

import io.tidemark.bench.backlog.Digest;
import io.tidemark.bench.backlog.Rows;
import io.tidemark.testkit.PostgresServer;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.postgresql.PGConnection;
import org.postgresql.copy.PGCopyOutputStream;

/** Lets PostgreSQL compute the views over the same events. */
final class Oracle {
  private static final int THREADS = Math.min(12, Runtime.getRuntime().availableProcessors());

  private final PostgresServer postgres;

  Oracle(PostgresServer postgres) {
    this.postgres = postgres;
  }

  void load(List<Definition> sources, List<Table> tables)
      throws SQLException, InterruptedException, ExecutionException {
    for (Definition source : sources) {
      execute("CREATE UNLOGGED TABLE " + source.name() + source.body());
    }
    List<Callable<Long>> shares = new ArrayList<>();
    for (Table table : tables) {
      IntStream.range(0, THREADS).forEach(share -> shares.add(() -> copyIn(table, share)));
    }
    var _ = inParallel(shares);
    execute("ANALYZE");
  }

  /** Returns the right rows of each view. */
  List<Digest> answers(List<Definition> views) throws InterruptedException, ExecutionException {
    return inParallel(
        views.stream().<Callable<Digest>>map(view -> () -> Digest.of(rowsOf(view))).toList());
  }

  private Rows rowsOf(Definition view) {
    return action -> {
      try (Connection connection = postgres.connect()) {
        Rows.of(connection, view.body()).forEach(action);
      }
    };
  }

  private long copyIn(Table table, int share) throws SQLException, IOException {
    try (Connection connection = postgres.connect()) {
      PGCopyOutputStream copy =
          new PGCopyOutputStream(
              connection.unwrap(PGConnection.class), "COPY " + table.name() + " FROM STDIN");
      Writer lines = new BufferedWriter(new OutputStreamWriter(copy, StandardCharsets.UTF_8));
      for (long index = share; index < table.rowCount(); index += THREADS) {
        lines.write(table.line(index));
      }
      lines.flush();
      return copy.endCopy();
    }
  }

  private void execute(String sql) throws SQLException {
    try (Connection connection = postgres.connect();
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  private static <T> List<T> inParallel(List<Callable<T>> tasks)
      throws InterruptedException, ExecutionException {
    try (ExecutorService threads = Executors.newFixedThreadPool(THREADS)) {
      List<T> results = new ArrayList<>();
      for (Future<T> result : threads.invokeAll(tasks)) {
        results.add(result.get());
      }
      return results;
    }
  }
}
