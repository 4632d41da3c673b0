package io.tidemark.plan.rights;

import org.jspecify.annotations.Nullable;

/**
 * One SQL session, as an operator sees it. Times are in microseconds since 1970.
 *
 * @param epoch the one that its transaction keeps readable
 * @param query its latest statement, shortened, and hidden if it may hold a secret
 */
public record SessionRow(
    int pid,
    String user,
    String application,
    String clientAddress,
    int clientPort,
    long connectedMicros,
    @Nullable Long transactionMicros,
    @Nullable Long queryMicros,
    long changedMicros,
    String state,
    @Nullable Long epoch,
    String query) {}
