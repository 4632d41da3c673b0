package io.tidemark.gateway.execution;

import io.tidemark.gateway.copy.CopyOptions;
import io.tidemark.gateway.planning.Plan;
import io.tidemark.gateway.planning.SessionCall;
import io.tidemark.gateway.session.Planning;
import io.tidemark.gateway.session.Session;
import io.tidemark.gateway.session.Settings;
import io.tidemark.gateway.subscribe.Subscription;
import io.tidemark.gateway.subscribe.SubscriptionRequest;
import io.tidemark.gateway.subscribe.Subscriptions;
import io.tidemark.plan.Expr;
import io.tidemark.plan.catalog.Actor;
import io.tidemark.plan.catalog.QualifiedName;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.query.Step;
import io.tidemark.router.Snapshot;
import io.tidemark.sql.bind.Outlook;
import io.tidemark.types.Column;
import io.tidemark.types.InvariantViolation;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.text.TextFormat;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * SUBSCRIBE. It never ends by itself, so the connection takes its rows from the subscription.
 *
 * @param copy the options of the COPY that it is written as, if it is
 * @param checkAccess throws once the user may no longer read
 * @param asShown returns what the user may see of an error
 */
public record Subscribing(
    Subscription subscription,
    List<Column> columns,
    @Nullable Map<String, String> copy,
    Runnable checkAccess,
    UnaryOperator<SqlException> asShown)
    implements Execution {
  static Subscribing start(
      Session session, Planning planning, Statement.Subscribe statement, Vector[] parameters) {
    if (session.transaction().hasWritten()) {
      throw new SqlException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          "SUBSCRIBE cannot follow a write in the same transaction");
    }
    session.transaction().requireSameReadEpoch();
    if (statement.copy() != null) {
      if (CopyOptions.of(statement.copy()).binary()) {
        throw SqlException.unsupported("a subscription as binary COPY");
      }
    }
    List<SqlType> types = planning.plan().parameterTypes();
    List<@Nullable String> values = new ArrayList<>();
    List<String> lifted = planning.text().constants();
    if (lifted != null) {
      // A string constant takes the type of its place, which a replaced view may change.
      types = planning.text().statements().resultNow().getFirst().declaredTypes();
      values.addAll(lifted);
    } else {
      for (int i = 0; i < types.size(); i++) {
        values.add(TextFormat.format(types.get(i), parameters[i], 0));
      }
    }
    Settings settings = session.variables().current();
    SubscriptionRequest request =
        new SubscriptionRequest(
            statement.sql(),
            types,
            values,
            statement.query().columns(),
            new Outlook(
                planning.zone(),
                planning.pathIn(planning.snapshot().catalog()),
                Actor.BUILT_IN,
                namesOf(planning.plan())),
            readings(session, planning, parameters),
            settings.allowsSkew());
    SubscriberRights rights =
        new SubscriberRights(
            session.services().cluster(),
            planning.actor(),
            settings.sessionUser(),
            planning.plan(),
            planning.snapshot().catalog().version());
    rights.checkRunning();
    Subscription subscription =
        new Subscription(
            epoch -> session.services().pin(epoch, session.principal()),
            session.services()::holdLargeWritesBack,
            request,
            pinEvery(statement),
            stalenessCheck(settings.maxStaleness()),
            rights::checkEpoch);
    Subscriptions feeds = session.services().subscriptions();

    if (statement.after() != null) {
      subscription.resume(
          feeds,
          session
              .pins()
              .find(statement.after())
              .thenApply(pinned -> {
                rights.checkEpoch(pinned.catalog());
                return pinned;
              }),
          false);
    } else if (settings.readEpoch().isPresent()) {
      subscription.resume(feeds, CompletableFuture.completedFuture(planning.snapshot()), true);
    } else {
      subscription.start(feeds, planning.snapshot());
    }
    // The feed holds what it needs, and a subscriber may stay for days.
    planning.close();
    session.transaction().giveUpEpoch();
    return new Subscribing(
        subscription, statement.columns(), statement.copy(), rights::checkRunning, rights::asShown);
  }

  /**
   * Only these names are checked in later epochs, so no new relation on the path may take one over.
   */
  private static Set<QualifiedName> namesOf(Plan plan) {
    return plan.needs().own().stream()
        .map(need -> need.relation().qualifiedName())
        .collect(Collectors.toSet());
  }

  private static Map<Expr.Call, @Nullable String> readings(
      Session session, Planning planning, Vector[] parameters) {
    Vector[] all = SessionCalls.withReadings(session, planning, parameters);
    Map<Expr.Call, @Nullable String> readings = new HashMap<>();
    int next = planning.plan().parameterTypes().size();
    for (SessionCall call : planning.plan().calls()) {
      readings.put(call.written(), TextFormat.format(call.resultType(), all[next++], 0));
    }
    return readings;
  }

  private static @Nullable Duration pinEvery(Statement.Subscribe statement) {
    return statement.pinEveryMicros() == null
        ? null
        : Duration.of(statement.pinEveryMicros(), ChronoUnit.MICROS);
  }

  private static @Nullable BiConsumer<List<RelationId>, Snapshot> stalenessCheck(Duration limit) {
    return limit.isZero()
        ? null
        : (reads, epoch) -> {
          var _ = epoch.awaitsLook(reads, limit, false);
          Reads.checkStaleness(reads, epoch, limit);
        };
  }

  @Override
  public Step next() {
    throw new InvariantViolation("a subscription was read as a cursor");
  }

  @Override
  public String tag(long rowsSent) {
    return "SUBSCRIBE";
  }

  @Override
  public void close() {
    subscription.close();
  }
}
