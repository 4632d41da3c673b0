package io.tidemark.gateway.execution;

import io.tidemark.gateway.admission.Capacity;
import io.tidemark.gateway.futures.ClientFutures;
import io.tidemark.gateway.session.Planning;
import io.tidemark.gateway.session.Session;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.source.FileCopies;
import io.tidemark.query.Cursor;
import io.tidemark.query.Step;
import io.tidemark.types.Batch;
import io.tidemark.types.SqlException;
import io.tidemark.types.Vector;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** COPY TO a URL: a cursor's rows, which go to files and not to the client. */
final class Exporting extends FileCopy {
  private final Cursor cursor;
  private final FileCopies.Output output;
  private final Capacity.Account memory;
  private CompletableFuture<?> step = ClientFutures.NOW;
  private boolean hasAllRows;
  private @Nullable SqlException failure;

  Exporting(Session session, Planning planning, Statement.CopyOut copy, Vector[] parameters) {
    super(session.services().sourceChecks().executor());
    memory = session.services().capacity().newAccount();
    FileCopies files = session.services().sourceChecks().files();
    output = files.write(copy.options(), copy.query().columns(), memory::set);
    // The store may take long over its first answer.
    planning.holdEpoch();
    cursor = Reads.open(session, planning, parameters);
  }

  @Override
  public Step next() {
    if (!step.isDone()) {
      return new Step.Wait(step);
    } else if (failure != null) {
      throw failure;
    }
    try {
      var _ = ClientFutures.result(step);
      return hasAllRows ? Step.DONE : advance();
    } catch (SqlException e) {
      // A client that tries again must find the prefix empty.
      failure = e;
      step = closeFiles();
      return new Step.Wait(step);
    }
  }

  private Step advance() {
    switch (cursor.next()) {
      case Step.Rows(Batch rows) -> {
        count(rows);
        step = run(() -> output.add(rows));
      }
      case Step.Wait wait -> {
        return wait;
      }
      case Step.Done _ -> {
        hasAllRows = true;
        step = run(output::finish);
      }
    }
    return new Step.Wait(step);
  }

  @Override
  void releaseFiles() {
    output.close();
    memory.clear();
  }

  @Override
  public void close() {
    super.close();
    cursor.close();
  }
}
