package io.tidemark.router;

import io.tidemark.plan.catalog.SystemRelations;
import io.tidemark.plan.rights.SessionOrder;
import io.tidemark.plan.rights.SessionRow;
import io.tidemark.protocol.CoordinatorList;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.protocol.ToGateway;
import io.tidemark.router.rows.SystemRows;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Loop;
import io.tidemark.runtime.Network;
import io.tidemark.runtime.Platform;
import io.tidemark.types.Batch;
import io.tidemark.types.NodeId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reaches the SQL sessions of all gateways. They know nothing of each other, so any coordinator
 * passes orders and answers on, and no leader is needed. It belongs to the client's loop.
 */
final class SessionDirectory {
  private static final Duration RESEND = Duration.ofMillis(300);
  private static final int MAX_SENDS = 20;

  private final Network network;
  private final Loop loop;
  private final Supplier<CoordinatorList> roster;
  private final Map<Long, Inquiry> open = new HashMap<>();
  private volatile Cluster.Sessions own = _ -> CompletableFuture.completedFuture(List.of());
  private long lastId;

  // Guarded by this.
  private CompletableFuture<Batch> lastList =
      CompletableFuture.completedFuture(SystemRows.batch(SystemRelations.SESSIONS, List.of()));
  private boolean isNextListDue;

  private record Inquiry(
      SessionOrder order,
      SortedMap<NodeId, List<SessionRow>> answers,
      CompletableFuture<SortedMap<NodeId, List<SessionRow>>> result) {}

  SessionDirectory(Platform platform, Loop loop, Supplier<CoordinatorList> roster) {
    network = platform.network();
    this.loop = loop;
    this.roster = roster;
    // An answer to an earlier process must not pass for one to this.
    lastId = platform.clock().wallMillis() << 16;
  }

  /** Sets this gateway's sessions. Safe from any thread. */
  void serve(Cluster.Sessions sessions) {
    own = sessions;
  }

  /** Ends one of this gateway's sessions. */
  void terminate(int pid) {
    var _ = own.carryOut(new SessionOrder(SessionOrder.Verb.TERMINATE, List.of(pid)));
  }

  /** Completes with the sessions that an order has reached, by gateway. Safe from any thread. */
  CompletableFuture<SortedMap<NodeId, List<SessionRow>>> ask(SessionOrder order) {
    Inquiry inquiry = new Inquiry(order, new TreeMap<>(), new CompletableFuture<>());
    loop.execute(() -> {
      open.put(++lastId, inquiry);
      send(lastId, 0);
    });
    return inquiry.result;
  }

  /** Returns the rows of {@link SystemRelations#SESSIONS}. Safe from any thread. */
  synchronized CompletableFuture<Batch> rows() {
    // Each list takes megabytes on several nodes, so all who ask during one share the next.
    if (!isNextListDue) {
      isNextListDue = true;
      lastList = lastList.handle((_, _) -> true).thenComposeAsync(_ -> list(), loop);
    }
    return lastList.copy();
  }

  private synchronized CompletableFuture<Batch> list() {
    isNextListDue = false;
    return ask(SessionOrder.LIST)
        .thenApply(found -> {
          List<@Nullable Object[]> rows = new ArrayList<>();
          found.forEach((gateway, sessions) ->
              sessions.forEach(session -> rows.add(rowOf(gateway, session))));
          return SystemRows.batch(SystemRelations.SESSIONS, rows);
        });
  }

  void receive(NodeId coordinator, ToGateway.SessionsAsked asked) {
    // The asker is asked each time, to learn which gateways are left. An order still acts only
    // once.
    Inquiry mine = asked.asker().equals(network.self()) ? open.get(asked.id()) : null;
    if (mine != null && mine.answers.containsKey(network.self())) {
      finishIfAnswered(asked.id(), mine, asked.gateways());
      return;
    }
    var _ =
        own.carryOut(asked.order())
            .thenAccept(sessions ->
                network.send(
                    coordinator,
                    Channel.COORDINATOR,
                    new ToCoordinator.TellGateway(
                        asked.asker(),
                        new ToGateway.SessionsFound(
                            asked.id(), network.self(), sessions, asked.gateways()))));
  }

  void receive(ToGateway.SessionsFound found) {
    Inquiry inquiry = open.get(found.id());
    if (inquiry != null) {
      inquiry.answers.putIfAbsent(found.gateway(), found.sessions());
      finishIfAnswered(found.id(), inquiry, found.gateways());
    }
  }

  private void finishIfAnswered(long id, Inquiry inquiry, List<NodeId> gateways) {
    if (inquiry.answers.keySet().containsAll(gateways)) {
      open.remove(id);
      inquiry.result.complete(inquiry.answers);
    }
  }

  private void send(long id, int sends) {
    Inquiry inquiry = open.get(id);
    if (inquiry == null) {
      return;
    }
    if (sends == MAX_SENDS) {
      open.remove(id);
      inquiry.result.completeExceptionally(
          new SqlException(
              SqlState.CANNOT_CONNECT_NOW,
              "not all gateways answer for their sessions; these did: "
                  + inquiry.answers.keySet()));
      return;
    }
    List<NodeId> coordinators = roster.get().coordinators();
    network.send(
        coordinators.get(sends % coordinators.size()),
        Channel.COORDINATOR,
        new ToCoordinator.AskGateways(id, inquiry.order, List.copyOf(inquiry.answers.keySet())));
    loop.schedule(RESEND, () -> send(id, sends + 1));
  }

  private static @Nullable Object[] rowOf(NodeId gateway, SessionRow session) {
    return new @Nullable Object[] {
      gateway,
      session.pid(),
      session.user(),
      session.application(),
      session.clientAddress(),
      session.clientPort(),
      session.connectedMicros(),
      session.transactionMicros(),
      session.queryMicros(),
      session.changedMicros(),
      session.state(),
      session.epoch(),
      session.query()
    };
  }
}
