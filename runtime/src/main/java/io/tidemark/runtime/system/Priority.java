package io.tidemark.runtime.system;

/** A loop's claim on a busy CPU. Heavy work has a third or a sixth of the usual share. */
enum Priority {
  USUAL(0),
  LANE(5),
  BULK(8);

  final int niceness;

  Priority(int niceness) {
    this.niceness = niceness;
  }
}
