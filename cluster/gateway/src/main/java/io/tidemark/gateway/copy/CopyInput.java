package io.tidemark.gateway.copy;

/** Takes the data of COPY FROM in one format, in chunks that may end anywhere. */
public interface CopyInput {
  void read(byte[] chunk);

  /** Takes note that the data has ended, and hands over the remaining rows. */
  void finish();
}
