package io.tidemark.runtime;

/** Time. Only {@link #nanos} may decide anything that safety rests on. */
public interface Clock {
  /** Returns monotonic time from an arbitrary origin. */
  long nanos();

  /** Returns wall time in milliseconds since 1970. It may jump either way. */
  long wallMillis();

  /** Returns the CPU time that the calling thread has used, or 0 where no work takes any. */
  default long threadCpuNanos() {
    return 0;
  }
}
