package io.tidemark.protocol;

/** How far the coordinators' state, or a backup's, has been brought from earlier releases. */
public enum StateFormat {
  /** As release 0.3.0 or an earlier one has left it. */
  UNMIGRATED,
  /** As release 0.4.0 or 0.5.0 has left it, if it ended before the first epoch of its migration. */
  RUNNABLE,
  /** All views have their graphs, and all relations their defects. */
  MIGRATED
}
