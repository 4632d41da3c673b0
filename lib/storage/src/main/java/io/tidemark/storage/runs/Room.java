package io.tidemark.storage.runs;

/** What the fullest disk can spare in this epoch, for writes that could as well come later. */
public interface Room {
  /** Returns whether so many bytes fit. */
  boolean canSpare(long bytes);

  /** As {@link #canSpare}, and takes them if they do. */
  boolean mayTidy(long bytes);

  /** Returns whether a disk that has no room may take one small merge now, which will free some. */
  boolean mayFree();
}
