package io.tidemark.plan.rights;

import static com.ongres.scram.common.ScramMechanism.SCRAM_SHA_256;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.StringPreparation;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What SCRAM-SHA-256 keeps of a password: enough to check it, and too little to log in. */
public record Password(int iterations, byte[] salt, byte[] storedKey, byte[] serverKey) {
  public static final int ITERATIONS = 4096;
  public static final int SALT_BYTES = 16;

  private static final String KEY = "([A-Za-z0-9+/]{43}=)";
  private static final Pattern VERIFIER =
      Pattern.compile(
          "SCRAM-SHA-256\\$([1-9][0-9]{0,8}):((?:[A-Za-z0-9+/]{4}){1,32}(?:[A-Za-z0-9+/]{2}==|[A-Za-z0-9+/]{3}=)?)\\$"
              + KEY
              + ":"
              + KEY);

  /** Hashes a password with a new salt. */
  public static Password hash(String text) {
    byte[] salt = ScramFunctions.salt(SALT_BYTES, new SecureRandom());
    byte[] salted = salted(text, salt);
    return new Password(
        ITERATIONS,
        salt,
        ScramFunctions.storedKey(SCRAM_SHA_256, ScramFunctions.clientKey(SCRAM_SHA_256, salted)),
        ScramFunctions.serverKey(SCRAM_SHA_256, salted));
  }

  private static byte[] salted(String text, byte[] salt) {
    try {
      return ScramFunctions.saltedPassword(
          SCRAM_SHA_256,
          StringPreparation.POSTGRESQL_PREPARATION,
          text.toCharArray(),
          salt,
          ITERATIONS);
    } catch (IllegalArgumentException _) {
      // SASLprep drops characters such as the soft hyphen, and has left nothing.
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "a password cannot be empty, or have only invisible characters");
    }
  }

  /** Reads the form in which PostgreSQL stores a password, if the text has that form. */
  public static Optional<Password> parseVerifier(String text) {
    Matcher parts = VERIFIER.matcher(text);
    Base64.Decoder base64 = Base64.getDecoder();
    return parts.matches()
        ? Optional.of(
            new Password(
                Integer.parseInt(parts.group(1)),
                base64.decode(parts.group(2)),
                base64.decode(parts.group(3)),
                base64.decode(parts.group(4))))
        : Optional.empty();
  }

  public String toVerifier() {
    Base64.Encoder base64 = Base64.getEncoder();
    return "SCRAM-SHA-256$%d:%s$%s:%s"
        .formatted(
            iterations,
            base64.encodeToString(salt),
            base64.encodeToString(storedKey),
            base64.encodeToString(serverKey));
  }

  @Override
  public String toString() {
    return "(a password)";
  }
}
