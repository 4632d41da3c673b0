package io.tidemark.testkit;

import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;

/** How tests of real processes wait for a condition. */
public final class Waiting {
  /** It only ends a wait that is in vain, so no busy machine may come near it. */
  private static final Duration LIMIT = Duration.ofMinutes(5);

  private Waiting() {}

  /**
   * Begins a wait, as in {@code eventually().until(() -> …)}. The condition runs on the caller's
   * thread, and an exception from it ends the wait.
   */
  public static ConditionFactory eventually() {
    return Awaitility.await()
        .atMost(LIMIT)
        .pollInSameThread()
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(50))
        .dontCatchUncaughtExceptions();
  }

  /** Begins a wait that looks every millisecond, to catch a moment or because it is often made. */
  public static ConditionFactory eagerly() {
    return eventually().pollInterval(Duration.ofMillis(1));
  }

  /** Something that a client asks for. */
  public interface Request<T> {
    T send() throws SQLException;
  }

  /** Repeats a request while it gets one of these SQLSTATEs, and throws any other error. */
  public static <T> T firstAnswer(Request<T> request, String... passingStates) throws SQLException {
    return eventually()
        .ignoreExceptionsMatching(e ->
            e instanceof SQLException error && List.of(passingStates).contains(error.getSQLState()))
        .until(request::send, _ -> true);
  }
}
