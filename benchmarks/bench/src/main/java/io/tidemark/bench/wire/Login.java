package io.tidemark.bench.wire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.ongres.scram.client.ScramClient;
import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import com.ongres.scram.common.ServerFirstMessage;
import com.ongres.scram.common.StringPreparation;
import com.ongres.scram.common.exception.ScramException;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.tidemark.testkit.Logins;
import java.io.File;
import java.io.UncheckedIOException;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Starts a session, with TLS and a password where {@link Logins} has them. */
final class Login {
  private static final int ASKS_FOR_PASSWORD = 10;
  private static final int CHALLENGES = 11;
  private static final int ACCEPTS = 12;
  private static final String MECHANISM = "SCRAM-SHA-256";
  private static final Supplier<SslContext> TLS = Suppliers.memoize(Login::newTls);

  /**
   * Salting takes milliseconds on purpose. Thousands of clients share a few threads here, so their
   * logins would count as their neighbours' latency.
   */
  private static final AtomicReference<byte @Nullable []> SALTED_PASSWORD = new AtomicReference<>();

  private final Channel channel;
  private boolean awaitsTls = Logins.CERTIFICATE != null;
  private @Nullable ScramClient scram;

  Login(Channel channel) {
    this.channel = channel;
    send(awaitsTls ? Messages::askForTls : Messages::startup);
  }

  /** Takes the answer to the request for TLS, which is one byte, if that is what comes next. */
  void readTlsAnswer(ByteBuf in) {
    if (awaitsTls) {
      awaitsTls = false;
      if (in.readByte() != 'S') {
        throw new IllegalStateException("PGSSLROOTCERT is set, but the gateway offers no TLS");
      }
      channel.pipeline().addFirst(TLS.get().newHandler(channel.alloc()));
      send(Messages::startup);
    }
  }

  void authenticate(ByteBuf request) throws ScramException {
    switch (request.readInt()) {
      case ASKS_FOR_PASSWORD -> {
        ScramClient.PasswordBuildStage client =
            ScramClient.builder().advertisedMechanisms(List.of(MECHANISM)).username("*");
        byte[] salted = SALTED_PASSWORD.get();
        scram =
            (salted == null ? client.password(password()) : client.saltedPassword(salted)).build();
        String first = scram.clientFirstMessage().toString();
        send(out -> Messages.firstProof(out, MECHANISM, first));
      }
      case CHALLENGES -> {
        ServerFirstMessage challenge =
            requireNonNull(scram).serverFirstMessage(request.toString(UTF_8));
        SALTED_PASSWORD.updateAndGet(known -> known == null ? salt(challenge) : known);
        String last = scram.clientFinalMessage().toString();
        send(out -> Messages.lastProof(out, last));
      }
      case ACCEPTS -> requireNonNull(scram).serverFinalMessage(request.toString(UTF_8));
      default -> {}
    }
  }

  private void send(Consumer<ByteBuf> message) {
    ByteBuf out = channel.alloc().ioBuffer();
    message.accept(out);
    var _ = channel.writeAndFlush(out, channel.voidPromise());
  }

  private static char[] password() {
    return requireNonNull(Logins.PASSWORD, "the gateway asks for a password; set PGPASSWORD")
        .toCharArray();
  }

  private static byte[] salt(ServerFirstMessage challenge) {
    return ScramFunctions.saltedPassword(
        ScramMechanism.SCRAM_SHA_256,
        StringPreparation.POSTGRESQL_PREPARATION,
        password(),
        Base64.getDecoder().decode(challenge.getSalt()),
        challenge.getIterationCount());
  }

  private static SslContext newTls() {
    try {
      return SslContextBuilder.forClient()
          .trustManager(new File(requireNonNull(Logins.CERTIFICATE)))
          .endpointIdentificationAlgorithm(null)
          .build();
    } catch (SSLException e) {
      throw new UncheckedIOException(e);
    }
  }
}
