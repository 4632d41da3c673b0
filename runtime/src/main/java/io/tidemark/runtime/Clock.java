package io.tidemark.runtime;

/** Time. Only {@link #nanos} may decide anything that safety rests on. */
public interface Clock {
  /** Returns monotonic time from an arbitrary origin. */
  long nanos();

  /** Returns wall time in milliseconds since 1970. It may jump either way. */
  long wallMillis();
}
