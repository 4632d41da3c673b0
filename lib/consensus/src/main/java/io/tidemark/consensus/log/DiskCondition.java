package io.tidemark.consensus.log;

/** What a voter found on its disk. An old copy of the disk looks intact. */
public enum DiskCondition {
  INTACT,
  EMPTY,
  DAMAGED
}
