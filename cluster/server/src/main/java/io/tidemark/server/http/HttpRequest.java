package io.tidemark.server.http;

import java.util.concurrent.CompletableFuture;

/**
 * An HTTP request. A header that is missing is empty.
 *
 * @param abandoned completes when the connection closes, which may be before the reply
 */
record HttpRequest(
    String method,
    String path,
    String host,
    String authorization,
    String body,
    CompletableFuture<?> abandoned) {}
