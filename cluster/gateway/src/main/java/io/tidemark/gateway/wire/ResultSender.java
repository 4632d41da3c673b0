package io.tidemark.gateway.wire;

import static java.util.Objects.requireNonNull;

import io.tidemark.gateway.admission.Capacity;
import io.tidemark.gateway.execution.CopyingIn;
import io.tidemark.gateway.execution.CopyingOut;
import io.tidemark.gateway.execution.Execution;
import io.tidemark.gateway.execution.Executions;
import io.tidemark.gateway.execution.Resumption;
import io.tidemark.gateway.execution.Subscribing;
import io.tidemark.gateway.format.RowSize;
import io.tidemark.gateway.futures.ClientFutures;
import io.tidemark.gateway.session.Planning;
import io.tidemark.gateway.session.Session;
import io.tidemark.gateway.session.Setting;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.query.Step;
import io.tidemark.types.Batch;
import io.tidemark.types.Column;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.Vector;
import io.tidemark.types.text.Zone;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Moves a started statement's rows and COPY data between it and the client. */
final class ResultSender implements AutoCloseable {
  private static final int ROWS_PER_TURN = 2048;
  private static final int BYTES_PER_TURN = 512 << 10;

  /** A statement that has had more turns than this lets all shorter ones go first. */
  private static final int PROMPT_TURNS = 16;

  /** How far a statement has come. */
  enum Progress {
    BLOCKED,
    /** It has sent as many rows as the client asked for. */
    SUSPENDED,
    DONE
  }

  private final Client client;
  private final Planning planning;
  private final Execution execution;
  private final Resumption resumption;

  /** The execution as its user may see it since the last suspension. */
  private Execution shown;

  private boolean isSuspended;
  private final FormatCodes formats;
  private final List<Column> columns;
  private @Nullable Streaming streaming;
  private Runnable refund = () -> {};
  private boolean charged;
  private boolean receiving;
  private @Nullable Batch batch;
  private int row;
  private long rowsSent;
  private long turns;

  ResultSender(
      Client client, Planning planning, Vector[] parameters, FormatCodes formats, boolean last) {
    this.client = client;
    this.planning = planning;
    this.formats = formats;
    Vector[] values = Objects.requireNonNullElse(planning.constants(), parameters);
    if (planning.plan().statement() instanceof Statement.Subscribe) {
      // Subscribers to one text share what is made of it.
      refund = planning.keepPlan();
      charged = true;
    } else if (planning.plan().isLarge()) {
      chargeRun();
    }
    try {
      resumption = new Resumption(client.session(), planning);
      execution = Executions.start(client.session(), planning, values, last);
    } catch (RuntimeException | Error e) {
      refund.run();
      throw e;
    }
    shown = execution;
    planning.plan().warnings().forEach(client.out()::warning);
    columns =
        execution instanceof CopyingOut copy
            ? copy.writer().columns()
            : Objects.requireNonNullElse(planning.plan().columns(), List.of());
    if (execution instanceof CopyingIn copy) {
      client.out().startCopyIn(copy.rows().width(), copy.binary());
      receiving = true;
    } else if (execution instanceof CopyingOut copy) {
      client.out().startCopyOut(copy.writer());
    }
  }

  /** Pays for the plan and its operators, unless they are small and soon done with. */
  private void chargeRun() {
    if (!charged) {
      Capacity.Account memory = client.session().services().capacity().newAccount();
      memory.set(planning.runBytes());
      refund = memory::clear;
      charged = true;
    }
  }

  /** Describes the result of a simple query, if it has one. */
  void describe() {
    if (execution instanceof Subscribing subscribing
        && subscribing.copy() == null
        && client.session().variables().current().get(Setting.APPLICATION_NAME).equals("psql")) {
      // psql shows a result only once it has ended, but the data of COPY as it comes.
      streaming = new Streaming(client, subscribing, formats, Map.of("header", "true"));
    } else if (planning.plan().columns() != null) {
      client.out().rowDescription(columns, formats);
    }
  }

  /** Goes on until the statement has sent {@code limit} rows since it was last suspended. */
  Progress advance(long limit) {
    if (execution instanceof Subscribing subscribing) {
      streaming =
          streaming != null
              ? streaming
              : new Streaming(client, subscribing, formats, subscribing.copy());
      return streaming.advance(limit);
    }
    if (receiving && execution instanceof CopyingIn copy && !receive(copy)) {
      return Progress.BLOCKED;
    }
    if (isSuspended) {
      execution.resume();
      if (!planning.knowsPresentRights()) {
        return Progress.BLOCKED;
      }
      shown = resumption.judged(execution);
      isSuspended = false;
    }
    if (!execution.isReady()) {
      return Progress.BLOCKED;
    }
    long bytesThisTurn = 0;
    for (int sentThisTurn = 0; ; sentThisTurn++) {
      if (rowsSent == limit && !(execution instanceof CopyingOut)) {
        planning.holdEpoch();
        chargeRun();
        execution.suspend();
        isSuspended = true;
        rowsSent = 0;
        return Progress.SUSPENDED;
      }
      if (batch == null || row == batch.size()) {
        batch = null;
        switch (shown.next()) {
          case Step.Rows rows -> {
            batch = rows.batch();
            row = 0;
          }
          case Step.Wait wait -> {
            if (wait.ready().isDone()) {
              // It has used up a turn, as a look-up of very many rows does, and may outlast its
              // epoch.
              planning.holdEpoch();
            }
            await(wait.ready());
            return Progress.BLOCKED;
          }
          case Step.Done _ -> {
            if (execution instanceof CopyingOut copy) {
              client.out().endCopyOut(copy.writer());
            }
            return Progress.DONE;
          }
        }
      }
      if (!client.out().hasRoom()) {
        planning.holdEpoch();
        execution.rest();
        return Progress.BLOCKED;
      }
      if (sentThisTurn == ROWS_PER_TURN || bytesThisTurn > BYTES_PER_TURN) {
        await(ClientFutures.NOW);
        return Progress.BLOCKED;
      }
      Batch rows = requireNonNull(batch);
      int next = row;
      int bytes = RowSize.estimate(columns, rows, next);
      Zone zone = client.session().variables().current().zone();
      if (bytes <= ClientOutput.BACKED_UP_BYTES) {
        write(client.out(), zone, rows, next);
      } else if (!client
          .out()
          .wideRow(client.session(), bytes, out -> write(out, zone, rows, next))) {
        planning.holdEpoch();
        return Progress.BLOCKED;
      }
      bytesThisTurn += bytes;
      row++;
      rowsSent++;
    }
  }

  String tag() {
    return execution.tag(rowsSent);
  }

  @Override
  public void close() {
    refund.run();
    refund = () -> {};
    client.out().wideRows.abandon();
    execution.close();
  }

  private void await(CompletableFuture<?> ready) {

    Session session = client.session();
    if (++turns > PROMPT_TURNS) {
      // The next turn may be long in coming.
      planning.holdEpoch();
      session.waiter().awaitTurn(ready);
    } else {
      session.waiter().await(ready);
    }
  }

  private void write(MessageWriter out, Zone zone, Batch rows, int index) {
    if (execution instanceof CopyingOut copy) {
      out.copyRow(copy.writer(), rows, index);
    } else {
      out.dataRow(columns, formats, zone, rows, index);
    }
  }

  /** Returns true once the client has sent all of its data. */
  private boolean receive(CopyingIn copy) {
    while (receiving) {
      CompletableFuture<?> room = copy.room().get();
      if (!client.session().waiter().isReady(room)) {
        return false;
      }
      var _ = ClientFutures.result(room);
      int type = client.in().nextType();
      if (type == ClientInput.NONE) {
        return false;
      }
      Message message = client.in().take();
      switch (type) {
        case Message.COPY_DATA -> copy.reader().read(message.rest());
        case Message.COPY_DONE -> receiving = false;
        case Message.COPY_FAIL ->
            throw new SqlException(
                SqlState.QUERY_CANCELED, "COPY from stdin failed: " + message.string());
        // Drivers send these after any statement, before they know that it is a COPY.
        case Message.FLUSH, Message.SYNC -> {}
        // The client would take the next answer for this message's.
        default ->
            throw new Fatal(
                SqlState.PROTOCOL_VIOLATION, "unexpected message type " + type + " during COPY");
      }
    }
    return true;
  }
}
