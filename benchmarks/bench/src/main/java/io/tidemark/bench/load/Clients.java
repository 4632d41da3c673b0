package io.tidemark.bench.load;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How the senders of queries behave.
 *
 * @param retryAfter the pause before a refused query is sent again, or null if it is given up
 * @param pgjdbc whether each connection is PostgreSQL's JDBC driver on a thread of its own, and not
 *     the benchmark's own client, which needs less CPU
 */
public record Clients(int connections, @Nullable Duration retryAfter, boolean pgjdbc) {}
