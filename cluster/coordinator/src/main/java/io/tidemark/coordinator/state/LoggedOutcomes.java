package io.tidemark.coordinator.state;

import io.tidemark.protocol.Outcome;
import io.tidemark.runtime.codec.Codec;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes the outcomes of gateways' requests. */
public final class LoggedOutcomes {
  private static final Logger LOG = LoggerFactory.getLogger(LoggedOutcomes.class);

  private LoggedOutcomes() {}

  public static Outcome done(Object result) {
    return new Outcome.Done(Codec.encode(result));
  }

  /**
   * A change is worked out before any of it is kept, so even a bug in that fails only its request.
   */
  public static Outcome failure(RuntimeException cause) {
    if (cause instanceof SqlException refusal) {
      return Outcome.Failed.of(refusal);
    }
    LOG.error("A command could not be applied, and has no effect", cause);
    return new Outcome.Failed(
        SqlState.INTERNAL_ERROR, "internal error; the coordinators' logs have its cause");
  }
}
