package io.tidemark.query.write;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.query.QueryContext;
import io.tidemark.query.operator.Bindings;
import io.tidemark.query.planning.PlannedQuery;
import io.tidemark.query.planning.PreparedQuery;
import io.tidemark.query.wire.RequestKind;
import io.tidemark.query.wire.WireWriter;
import io.tidemark.runtime.codec.Codec;
import io.tidemark.types.Batch;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;

/** Builds the requests of an UPDATE or DELETE that is a transaction of its own. */
public final class EditRequests {
  private final Statement.Write write;

  private final RowEdit edit;
  private final Upload upload;
  private final WriteBudget budget;
  private final TableChange found;
  private final WritePreconditions terms;
  private int slot;

  private EditRequests(
      Statement.Write write,
      Relation.Table table,
      QueryContext context,
      LongConsumer memory,
      Upload upload) {
    this.write = write;

    this.upload = upload;
    edit = new RowEdit(write, table, context, EvaluationSlices.unhurried());
    terms = WritePreconditions.of(table, context.epoch());
    budget = new WriteBudget(bytes -> memory.accept(bytes + upload.unsentBytes()));
    found = new TableChange(table, budget);
  }

  /** Returns the request that runs the statement on the latest state. */
  static byte[] direct(Statement.Write write, Catalog catalog, QueryContext context) {
    WritePreconditions terms =
        WritePreconditions.of(TableChange.tableIn(catalog, write.table()), context.epoch());
    return terms
        .begin(RequestKind.RUN_STATEMENT)
        .writeBytes(Codec.encode(write))
        .writeBytes(Bindings.encode(RowEdit.parametersOf(write), context))
        .toBytes();
  }

  /** Works as {@link Transaction#scan} does. */
  public static CompletableFuture<byte[]> scanned(
      Statement.Write write,
      Catalog catalog,
      QueryContext context,
      Executor executor,
      LongConsumer memory,
      Upload upload) {
    return StatementRun.start(
        executor,
        run -> {
          Relation.Table table = TableChange.tableIn(catalog, write.table());
          EditRequests scan = new EditRequests(write, table, context, memory, upload);
          PreparedQuery matching = new PlannedQuery(scan.edit.matching(), catalog);
          return run.drain(matching, context, scan::add, upload::room)
              .thenCompose(_ -> scan.finish());
        });
  }

  private int add(Batch rows, int first) {
    int reached = edit.applySome(rows, first, found);
    if (upload.isPossible() && (upload.isEmpty() ? found.exceeds(2) : found.exceeds(1))) {
      sendAhead();
    }
    return reached;
  }

  private CompletableFuture<byte[]> finish() {
    if (upload.isEmpty()) {
      return CompletableFuture.completedFuture(takeRequest(terms.begin(RequestKind.CHANGE_ROWS)));
    }
    sendAhead();
    return upload.finish().thenApply(_ -> upload.commit(Map.of(slot, write.table()), terms));
  }

  private void sendAhead() {
    slot = upload.isEmpty() ? upload.newSlot() : slot;
    upload.add(slot, takeRequest(RequestKind.CHANGE_ROWS.begin()));
  }

  private byte[] takeRequest(WireWriter out) {
    new TableWrites(TableWrites.Mode.PLAIN, List.of(), found, edit.takeVacatedKeys()).writeTo(out);
    found.removed().discard();
    found.added().discard();
    return out.toBytes();
  }
}
