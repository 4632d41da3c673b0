package io.tidemark.gateway.wire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import io.tidemark.gateway.auth.Scram;
import io.tidemark.gateway.auth.Security;
import io.tidemark.gateway.auth.WrongPasswords;
import io.tidemark.gateway.futures.ClientFutures;
import io.tidemark.gateway.session.Session;
import io.tidemark.gateway.session.Waiter;
import io.tidemark.plan.access.AuditEvent;
import io.tidemark.plan.access.Rights;
import io.tidemark.plan.rights.Privilege;
import io.tidemark.plan.rights.User;
import io.tidemark.router.Cluster;
import io.tidemark.router.Snapshot;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes a connection from its first message until it is known who the client is. */
final class Login {
  private static final Logger LOG = LoggerFactory.getLogger(Login.class);

  private final Channel channel;
  private final ClientInput in;
  private final ClientOutput out;
  private final Cluster cluster;
  private final Waiter waiter;
  private final @Nullable Security security;
  private Startup.@Nullable Connect request;
  private @Nullable CompletableFuture<Optional<User>> user;
  private @Nullable Scram scram;
  private boolean mayConnect = true;

  /** What the client is to hear of its password, once its wait is over. */
  private @Nullable CompletableFuture<String> verdict;

  /** Without {@code security}, a client is who it says it is. */
  Login(
      Channel channel,
      ClientInput in,
      ClientOutput out,
      Cluster cluster,
      Waiter waiter,
      @Nullable Security security) {
    this.channel = channel;
    this.in = in;
    this.out = out;
    this.cluster = cluster;
    this.waiter = waiter;
    this.security = security;
  }

  static InetAddress addressOf(Channel channel) {
    return ((InetSocketAddress) channel.remoteAddress()).getAddress();
  }

  static boolean isEncrypted(Channel channel) {
    return channel.pipeline().first() instanceof SslHandler;
  }

  /**
   * Returns a request to cancel, or one for a session once it is granted, or null if it must wait.
   */
  @Nullable Startup advance() {
    try {
      return proceed();
    } catch (SqlException e) {
      // A wrong password was noted when it was judged, since its client need not wait to hear so.
      if (e.state() == SqlState.INVALID_AUTHORIZATION_SPECIFICATION
          || e.state() == SqlState.INSUFFICIENT_PRIVILEGE) {
        audit(e.state());
      }
      throw e;
    }
  }

  private void audit(SqlState outcome) {
    String name =
        user != null && user.state() == Future.State.SUCCESS
            ? user.resultNow().map(User::name).orElse(null)
            : null;
    long now = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    cluster.audit(
        new AuditEvent(
            now, name, addressOf(channel).getHostAddress(), "LOGIN", "", outcome.code()));
  }

  private @Nullable Startup proceed() {
    while (request == null) {
      Message message = in.takeUntyped();
      if (message == null) {
        return null;
      }
      switch (Startup.read(message)) {
        case Startup.Encrypt(boolean tls) -> encrypt(tls);
        case Startup.Cancel cancel -> {
          return cancel;
        }
        case Startup.Connect connect -> begin(connect);
      }
    }
    if (!waiter.isReady(requireNonNull(user))) {
      return null;
    }
    Optional<User> known = ClientFutures.result(user);
    if (security != null) {
      if (scram == null) {
        scram =
            new Scram(
                security,
                isEncrypted(channel),
                request.user(),
                known.map(User::password).orElse(null));
        out.askForPassword(scram.mechanisms());
      }
      if (!hasProvedItself(scram, security.wrongPasswords(), request.user())) {
        return null;
      }
    }
    if (known.isEmpty()) {
      throw new SqlException(
          SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
          "role \"%s\" does not exist; use \"%s\"".formatted(request.user(), User.BUILT_IN));
    }
    if (known.get().noLogin()) {
      throw new SqlException(
          SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
          "role \"%s\" is not permitted to log in".formatted(request.user()));
    }
    if (!mayConnect) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied for database \"%s\"".formatted(Session.DATABASE));
    }
    if (!request.database().equals(Session.DATABASE)) {
      throw new SqlException(
          SqlState.INVALID_CATALOG_NAME,
          "database \"%s\" does not exist; use \"%s\""
              .formatted(request.database(), Session.DATABASE));
    }
    return request;
  }

  /** Returns the user whose password was checked, once the session is granted. */
  User user() {
    return ClientFutures.result(requireNonNull(user)).orElseThrow();
  }

  private void encrypt(boolean tls) {
    if (!tls || security == null || isEncrypted(channel)) {
      out.answerEncryption(false);
      return;
    }
    // Anybody on the way could have added these bytes, and they would pass for encrypted ones.
    if (!in.isEmpty()) {
      throw Message.violation("received unencrypted data after SSL request");
    }
    out.answerEncryption(true);
    out.flush();
    channel.pipeline().addFirst(security.tls().newHandler(channel.alloc()));
  }

  private void begin(Startup.Connect connect) {
    if (security != null && !isEncrypted(channel) && !addressOf(channel).isLoopbackAddress()) {
      throw new SqlException(
          SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
          "connections from other machines must use TLS; connect with sslmode=verify-full");
    }
    if (connect.version() != Startup.VERSION_3_0 || !connect.extensions().isEmpty()) {
      out.negotiateProtocol(Startup.VERSION_3_0, connect.extensions());
    }
    request = connect;
    user = find(connect.user());
  }

  /** The built-in user needs no cluster, so that an operator can always get in. */
  private CompletableFuture<Optional<User>> find(String name) {
    if (name.equals(User.BUILT_IN)) {
      return CompletableFuture.completedFuture(
          Optional.of(
              new User(
                  name, true, security == null ? null : security.builtInPassword(), false, 0)));
    }
    return cluster
        .confirmed(channel.eventLoop())
        .thenApply(Snapshot::catalog)
        .thenApply(catalog -> {
          mayConnect = Rights.of(catalog, name).hasOnDatabase(Privilege.CONNECT);
          return catalog.user(name);
        });
  }

  private boolean hasProvedItself(Scram exchange, WrongPasswords wrong, String name) {
    while (verdict == null) {
      Message message = in.takePassword();
      if (message == null) {
        return false;
      }
      if (exchange.hasChallenged()) {
        verdict = judge(exchange, new String(message.rest(), UTF_8), wrong, name);
      } else {
        String mechanism = message.string();
        out.challenge(
            exchange.challenge(mechanism, new String(message.bytes(message.int32()), UTF_8)));
      }
    }
    if (waiter.isWaiting()) {
      return false;
    }
    out.acceptPassword(ClientFutures.result(verdict));
    return true;
  }

  private CompletableFuture<String> judge(
      Scram exchange, String proof, WrongPasswords wrong, String name) {
    InetAddress client = addressOf(channel);
    WrongPasswords.Verdict judged = wrong.judge(client, name, () -> exchange.verify(proof));
    if (judged.delay().isPositive()) {
      waiter.pause(judged.delay());
    }
    if (judged.outcome().isCompletedExceptionally()) {
      // Not the user's name: people type passwords there too.
      LOG.warn("Refusing a wrong user or password from {}", channel.remoteAddress());
      audit(SqlState.INVALID_PASSWORD);
    }
    return judged.outcome();
  }
}
