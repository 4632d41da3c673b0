package io.tidemark.worker.status;

import io.tidemark.protocol.CoordinatorList;
import java.util.function.Supplier;

/**
 * How a worker runs.
 *
 * @param address where other nodes reach it
 * @param warmedUp whether the process has run a dataflow before, so that its code is compiled
 */
public record WorkerSettings(
    Supplier<CoordinatorList> roster,
    String address,
    String machine,
    String zone,
    int lanes,
    long storeBytes,
    boolean warmedUp) {}
