package io.tidemark.gateway.execution;

import static java.util.Objects.requireNonNull;

import io.tidemark.gateway.admission.CostlyCursor;
import io.tidemark.gateway.planning.Plan;
import io.tidemark.gateway.planning.SessionCall;
import io.tidemark.gateway.session.Planning;
import io.tidemark.gateway.session.Session;
import io.tidemark.gateway.session.Setting;
import io.tidemark.gateway.session.TableWaits;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.QualifiedName;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.SessionStatement;
import io.tidemark.plan.rights.SessionOrder;
import io.tidemark.query.Cursor;
import io.tidemark.query.QueryContext;
import io.tidemark.query.Step;
import io.tidemark.query.planning.PreparedQuery;
import io.tidemark.router.Cluster;
import io.tidemark.router.Snapshot;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.InvariantViolation;
import io.tidemark.types.LongVector;
import io.tidemark.types.NodeId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.WorkLimit;
import io.tidemark.types.text.TextFormat;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Runs a SELECT that calls on its session, as to pin an epoch or to wait for an offset. */
final class SessionCalls {
  /** They are computed on the event loop. */
  private static final Duration LONGEST_ARGUMENTS = Duration.ofSeconds(1);

  /** Names are shown without this, but another schema on the path may hide them. */
  private static final Pattern LSN = Pattern.compile("([0-7]?\\p{XDigit}{1,7})/(\\p{XDigit}{1,8})");

  private static final String IN_PUBLIC = QualifiedName.PUBLIC + ".";

  private final Session session;
  private final Planning planning;
  private final Cluster cluster;
  private final List<Vector> parameters;
  private final long startNanos = System.nanoTime();

  /** What the user may see of the source that is awaited. */
  private @Nullable Restriction ofWait;

  private SessionCalls(Session session, Planning planning, Vector[] parameters) {
    this.session = session;
    this.planning = planning;
    this.parameters = new ArrayList<>(List.of(parameters));
    cluster = session.services().cluster();
  }

  static Execution start(Session session, Planning planning, Vector[] parameters) {
    TableWaits.checkCanBackUp(planning.plan(), planning.snapshot());
    List<SessionCall> calls = planning.plan().calls();
    return new SessionCalls(session, planning, parameters).goOn(calls.iterator());
  }

  /** Returns a statement's parameters, followed by what it reads of its session. */
  static Vector[] withReadings(Session session, Planning planning, Vector[] parameters) {
    Plan plan = planning.plan();
    if (plan.calls().isEmpty()) {
      return parameters;
    }
    SessionCalls calls =
        new SessionCalls(
            session, planning, Arrays.copyOf(parameters, plan.parameterTypes().size()));
    for (SessionCall call : plan.calls()) {
      Vector[] arguments = calls.evaluate(call.arguments());
      calls.parameters.add(
          vectorOf(call.resultType(), arguments[0].isNull(0) ? null : calls.read(call, arguments)));
    }
    return calls.parameters.toArray(Vector[]::new);
  }

  private @Nullable Object read(SessionCall call, Vector[] arguments) {
    return switch (call.kind()) {
      case CURRENT_SETTING -> Setting.find(text(arguments[0])).map(this::setting).orElse(null);
      case CURRENT_USER -> session.actor().role();
      case SESSION_USER -> session.variables().current().sessionUser();
      case PG_BACKEND_PID -> session.activity().pid();
      case VERSION -> "PostgreSQL " + setting(Setting.SERVER_VERSION);
      default -> throw new InvariantViolation(call.kind() + " does more than read the session");
    };
  }

  private Execution goOn(Iterator<SessionCall> calls) {
    if (!calls.hasNext()) {
      PreparedQuery query = requireNonNull(planning.plan().query());
      return new Reading(
          query.reads().isEmpty()
              ? CostlyCursor.open(planning.snapshot(), () -> query.open(context()))
              : Reads.open(session, planning, parameters.toArray(Vector[]::new)),
          false);
    }
    SessionCall call = calls.next();
    if (call.column().isPresent()) {
      return new Signalling(goOn(calls), cluster, verbOf(call), call.column().getAsInt());
    }
    Function<@Nullable Object, Execution> withResult =
        result -> {
          parameters.add(vectorOf(call.resultType(), result));
          return goOn(calls);
        };
    Vector[] row = evaluate(call.arguments());
    if (number(row[row.length - 1]) == 0) {
      return withResult.apply(null);
    }
    Vector[] arguments = Arrays.copyOf(row, row.length - 1);
    if (call.kind() != SessionCall.Kind.SET_CONFIG
        && Arrays.stream(arguments).anyMatch(argument -> argument.isNull(0))) {
      return switch (call.kind()) {
        case WAIT_FOR_OFFSET,
            WAIT_FOR_LSN,
            ADD_NODES,
            DRAIN_NODES,
            REMOVE_NODES,
            REPLACE_NODE,
            SET_COORDINATORS ->
            throw nullArgument(call);
        default -> withResult.apply(null);
      };
    }
    return switch (call.kind()) {
      case PIN_EPOCH -> pin(withResult);
      case PG_ADVISORY_LOCK,
          PG_ADVISORY_XACT_LOCK,
          PG_TRY_ADVISORY_LOCK,
          PG_TRY_ADVISORY_XACT_LOCK ->
          Locking.start(session, call.kind(), number(arguments[0]), withResult);
      case PG_ADVISORY_UNLOCK -> withResult.apply(session.locks().unlock(number(arguments[0])));
      case PG_ADVISORY_UNLOCK_ALL -> {
        session.locks().unlockAll();
        yield withResult.apply("");
      }
      case RELEASE_EPOCH ->
          session.pins().giveBack(number(arguments[0]))
              ? afterChange(cluster.release(number(arguments[0])), withResult)
              : withResult.apply(false);
      case WAIT_FOR_OFFSET -> afterWait(waitForOffset(arguments), withResult);
      case WAIT_FOR_LSN -> afterWait(waitForLsn(arguments), withResult);
      case BACKUP_ORIGIN -> withResult.apply(planning.snapshot().origin());
      case BACKUP_PAGE -> Pending.afterCancellable(backupPage(arguments), withResult::apply);
      case CURRENT_SETTING, CURRENT_USER, SESSION_USER, PG_BACKEND_PID, VERSION ->
          withResult.apply(read(call, arguments));
      case ADD_NODES, DRAIN_NODES, REMOVE_NODES, REPLACE_NODE, SET_COORDINATORS ->
          afterChange(administer(call.kind(), arguments), withResult);

      case PG_CANCEL_BACKEND, PG_TERMINATE_BACKEND ->
          Pending.after(
              cluster.signal(new SessionOrder(verbOf(call), List.of((int) number(arguments[0])))),
              found -> withResult.apply(!found.isEmpty()));

      case SET_CONFIG -> {
        if (arguments[0].isNull(0)) {
          throw nullArgument(call);
        }
        String name = text(arguments[0]);
        String value = arguments[1].isNull(0) ? null : text(arguments[1]);
        boolean local = !arguments[2].isNull(0) && number(arguments[2]) != 0;
        Executions.set(session, new SessionStatement.SetVariable(name, value, local));
        yield withResult.apply(setting(Setting.named(name)));
      }
    };
  }

  private static SessionOrder.Verb verbOf(SessionCall signal) {
    return signal.kind() == SessionCall.Kind.PG_CANCEL_BACKEND
        ? SessionOrder.Verb.CANCEL
        : SessionOrder.Verb.TERMINATE;
  }

  private static Vector vectorOf(SqlType type, @Nullable Object result) {
    if (result instanceof byte[] bytes) {
      BytesVector vector = new BytesVector();
      vector.add(bytes);
      return vector;
    }
    return TextFormat.parse(type, result == null ? null : result.toString());
  }

  private CompletableFuture<byte[]> backupPage(Vector[] arguments) {
    int shard = (int) number(arguments[0]);
    if (shard < 0 || shard >= planning.snapshot().shardCount()) {
      throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "there is no shard " + shard);
    }
    planning.holdEpoch();
    return planning.snapshot().backupPage(shard, ((BytesVector) arguments[1]).bytes(0));
  }

  private Execution afterWait(
      CompletableFuture<Void> wait, Function<@Nullable Object, Execution> sequel) {
    return Restriction.over(() -> Pending.afterCancellable(wait, _ -> sequel.apply(true)), ofWait);
  }

  private Execution pin(Function<@Nullable Object, Execution> sequel) {
    Snapshot epoch = planning.snapshot();
    Optional<SqlException> obstacle = TableWaits.whyNoPin(planning.plan(), epoch);
    if (obstacle.isPresent()) {
      throw new SqlException(
          session.variables().current().readEpoch().isPresent()
              ? SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE
              : SqlState.CANNOT_CONNECT_NOW,
          "epoch %d cannot be pinned: %s".formatted(epoch.epoch(), obstacle.get().getMessage()));
    }
    planning.holdEpoch();
    return Pending.afterUndoable(
        session.services().pin(epoch, session.principal()),
        () -> {
          var _ = cluster.release(epoch.epoch());
        },
        _ -> {
          session.pins().taken(epoch);
          return sequel.apply(epoch.epoch());
        });
  }

  /** A client that gives up meanwhile is told that the outcome is unknown. */
  private Execution afterChange(
      CompletableFuture<Boolean> change, Function<@Nullable Object, Execution> sequel) {
    return Pending.after(
        session.changes().track(change),
        result -> {
          session.changes().settle();
          return sequel.apply(result);
        });
  }

  private static SqlException nullArgument(SessionCall call) {
    return new SqlException(
        SqlState.NULL_VALUE_NOT_ALLOWED,
        "%s() cannot take NULL there".formatted(call.kind().name().toLowerCase(Locale.ROOT)));
  }

  /** Each argument names nodes, separated by commas. The wait can be long, so it holds no epoch. */
  private CompletableFuture<Boolean> administer(SessionCall.Kind verb, Vector[] arguments) {
    if (session.inBlock() || session.transaction().snapshot() != null) {
      throw new SqlException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          "nodes cannot be changed inside a transaction; add COMMIT before this statement");
    }
    List<NodeId> nodes =
        Arrays.stream(arguments)
            .flatMap(argument -> Arrays.stream(text(argument).split(",")))
            .map(String::strip)
            .filter(name -> !name.isEmpty())
            .map(NodeId::new)
            .toList();
    planning.close();
    return cluster.administer(verb.name(), nodes);
  }

  /** Neither keeps nor holds an epoch: the point of waiting is to read a later one. */
  private String sourceToAwait(String function, String written) {
    if (session.transaction().snapshot() != null) {
      throw new SqlException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          function
              + "() must come before a transaction's first query, which fixes its epoch; add COMMIT before it");
    }
    Catalog catalog = planning.snapshot().catalog();
    // No name that merely has a dot takes the place of one with a schema.
    String source =
        Optional.of(written)
            .filter(name -> name.contains("."))
            .flatMap(name ->
                catalog.find(
                    name.startsWith(IN_PUBLIC) ? name.substring(IN_PUBLIC.length()) : name))
            .or(() ->
                session.pathIn(catalog).stream()
                    .flatMap(schema -> catalog.find(new QualifiedName(schema, written)).stream())
                    .findFirst())
            .map(Relation::name)
            .orElse(written);
    ofWait = Privileges.requireMayFollow(session, source);
    planning.close();
    return source;
  }

  private CompletableFuture<Void> waitForLsn(Vector[] arguments) {
    Matcher lsn = LSN.matcher(text(arguments[1]));
    if (!lsn.matches()) {
      throw new SqlException(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "invalid input syntax for type pg_lsn: \"%s\"".formatted(text(arguments[1])));
    }
    if (session.variables().current().readEpoch().isPresent()) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "a pinned epoch does not move; RESET read_epoch to wait for a position");
    }
    return cluster.waitForLsn(
        sourceToAwait("wait_for_lsn", text(arguments[0])),
        (Long.parseLong(lsn.group(1), 16) << Integer.SIZE) | Long.parseLong(lsn.group(2), 16));
  }

  private CompletableFuture<Void> waitForOffset(Vector[] arguments) {
    String source = sourceToAwait("wait_for_offset", text(arguments[0]));
    int partition = (int) number(arguments[1]);
    long offset = number(arguments[2]);
    OptionalLong pin = session.variables().current().readEpoch();
    if (pin.isEmpty()) {
      return cluster.waitForOffset(
          source, partition, offset, Duration.ofNanos(System.nanoTime() - startNanos));
    }
    return session
        .pins()
        .find(pin.getAsLong())
        .thenAccept(epoch -> {
          if (!epoch.contains(source, partition, offset)) {
            throw new SqlException(
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "epoch %d does not have that event; RESET read_epoch to wait for it"
                    .formatted(epoch.epoch()));
          }
        });
  }

  /** Returns the one row of a query that reads no table, and so never has to wait. */
  private Vector[] evaluate(PreparedQuery row) {
    try {
      return CostlyCursor.limit(LONGEST_ARGUMENTS).over(() -> onlyRow(row));
    } catch (WorkLimit.Reached _) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the arguments of a function that acts on the session take too long to compute");
    }
  }

  private Vector[] onlyRow(PreparedQuery row) {
    try (Cursor cursor = row.open(context())) {
      Step step = cursor.next();
      if (!(step instanceof Step.Rows(Batch batch))) {
        throw new InvariantViolation("a row of constants gave " + step);
      }
      return Arrays.stream(batch.columns()).map(SessionCalls::copyOfFirst).toArray(Vector[]::new);
    }
  }

  private static Vector copyOfFirst(Vector column) {
    Vector copy = column instanceof BytesVector ? new BytesVector() : new LongVector();
    copy.addFrom(column, 0);
    return copy;
  }

  private QueryContext context() {
    return Reads.context(planning.snapshot(), parameters.toArray(Vector[]::new));
  }

  private String setting(Setting setting) {
    return session.variables().current().shown(setting);
  }

  private static String text(Vector argument) {
    return ((BytesVector) argument).text(0);
  }

  private static long number(Vector argument) {
    return ((LongVector) argument).values[0];
  }
}
