package io.tidemark.runner;

/** What tests take, together with the processes that they start. */
record Cost(double wallSeconds, double cpuSeconds, long memoryMib) {
  static final Cost NONE = new Cost(0, 0, 0);

  /** Returns the cost of running both, one after the other. */
  Cost plus(Cost other) {
    return new Cost(
        wallSeconds + other.wallSeconds,
        cpuSeconds + other.cpuSeconds,
        Math.max(memoryMib, other.memoryMib));
  }

  Cost times(double factor) {
    return new Cost(wallSeconds * factor, cpuSeconds * factor, memoryMib);
  }

  /** Returns how many CPUs are busy on average. */
  double load() {
    return cpuSeconds / Math.max(1, wallSeconds);
  }
}
