package io.tidemark.protocol;

/** How far the coordinators' state, or a backup's, has been brought from earlier releases. */
public enum StateFormat {
  /** As release 0.3.0 or an earlier one has left it. */
  UNMIGRATED,
  /** Epochs can run. Nothing is served, since the migration needs what the first one finds. */
  RUNNABLE,
  /** All views have their graphs, and all relations their defects. */
  MIGRATED
}
