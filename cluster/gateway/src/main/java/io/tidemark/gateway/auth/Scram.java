package io.tidemark.gateway.auth;

import static com.ongres.scram.common.ScramMechanism.SCRAM_SHA_256;
import static com.ongres.scram.common.ScramMechanism.SCRAM_SHA_256_PLUS;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.ongres.scram.common.ScramFunctions;
import io.tidemark.plan.rights.Password;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The server's side of one SCRAM-SHA-256 exchange (RFC 5802 and 7677). */
public final class Scram {
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final int NONCE_LENGTH = 24;
  private static final Pattern CLIENT_FIRST =
      Pattern.compile(
          "(?<header>(?<binding>n|y|p=tls-server-end-point),,)(?<bare>n=[^,]*,r=(?<nonce>[^,]+)(?:,.*)?)");
  private static final Pattern CLIENT_FINAL =
      Pattern.compile("(?<bare>(?<echo>c=[^,]*,r=[^,]*)(?:,.*)?),p=(?<proof>[A-Za-z0-9+/]{43}=)");

  private final String user;
  private final Password password;
  private final byte @Nullable [] channelBinding;
  private String transcript = "";
  private String expectedEcho = "";

  /**
   * Starts an exchange.
   *
   * @param password null if the user has none or does not exist. The client cannot tell that from a
   *     wrong password.
   */
  public Scram(Security security, boolean encrypted, String user, @Nullable Password password) {
    this.user = user;
    this.password = password == null ? unmatchable(security, user) : password;
    channelBinding = encrypted ? security.channelBinding() : null;
  }

  public List<String> mechanisms() {
    return channelBinding == null
        ? List.of(SCRAM_SHA_256.getName())
        : List.of(SCRAM_SHA_256_PLUS.getName(), SCRAM_SHA_256.getName());
  }

  public boolean hasChallenged() {
    return !transcript.isEmpty();
  }

  /** Answers the client's first message. */
  public String challenge(String mechanism, String message) {
    Matcher first = parse(CLIENT_FIRST, message);
    boolean binds = first.group("binding").startsWith("p");
    // With "y" a client says that it saw no offer of binding, so somebody removed ours.
    if (!mechanisms().contains(mechanism)
        || binds != mechanism.equals(SCRAM_SHA_256_PLUS.getName())
        || (first.group("binding").equals("y") && channelBinding != null)) {
      throw new SqlException(
          SqlState.INVALID_AUTHORIZATION_SPECIFICATION, "SCRAM channel binding negotiation failed");
    }
    byte[] header = first.group("header").getBytes(UTF_8);
    byte[] bound = binds && channelBinding != null ? channelBinding : new byte[0];
    String nonce = first.group("nonce") + ScramFunctions.nonce(NONCE_LENGTH, RANDOM);
    String challenge =
        "r=%s,s=%s,i=%d".formatted(nonce, base64(password.salt()), password.iterations());
    expectedEcho =
        "c=%s,r=%s"
            .formatted(
                base64(
                    ByteBuffer.allocate(header.length + bound.length)
                        .put(header)
                        .put(bound)
                        .array()),
                nonce);
    transcript = first.group("bare") + "," + challenge;
    return challenge;
  }

  /** Checks the client's proof, and returns the server's own. */
  public String verify(String message) {
    Matcher last = parse(CLIENT_FINAL, message);
    String signed = transcript + "," + last.group("bare");
    byte[] proof = Base64.getDecoder().decode(last.group("proof"));
    if (!last.group("echo").equals(expectedEcho)
        || !ScramFunctions.verifyClientProof(SCRAM_SHA_256, proof, password.storedKey(), signed)) {
      throw new SqlException(
          SqlState.INVALID_PASSWORD,
          "password authentication failed for user \"%s\"".formatted(user));
    }
    return "v="
        + base64(ScramFunctions.serverSignature(SCRAM_SHA_256, password.serverKey(), signed));
  }

  /** Its salt is the same on every attempt and gateway, as a real user's is. */
  private static Password unmatchable(Security security, String user) {
    byte[] salt =
        ScramFunctions.hmac(
            SCRAM_SHA_256,
            security.builtInPassword().storedKey(),
            ("salt of " + user).getBytes(UTF_8));
    byte[] key = ScramFunctions.salt(salt.length, RANDOM);
    return new Password(Password.ITERATIONS, Arrays.copyOf(salt, Password.SALT_BYTES), key, key);
  }

  private static Matcher parse(Pattern form, String message) {
    Matcher parts = form.matcher(message);
    if (!parts.matches()) {
      throw new SqlException(SqlState.PROTOCOL_VIOLATION, "malformed SCRAM message");
    }
    return parts;
  }

  private static String base64(byte[] bytes) {
    return Base64.getEncoder().encodeToString(bytes);
  }
}
