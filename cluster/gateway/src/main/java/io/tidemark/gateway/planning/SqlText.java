package io.tidemark.gateway.planning;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What a client sent, on its way to being parsed.
 *
 * @param constants the constants that were lifted out of the text, so that it shares {@code
 *     statements} with all texts that differ only in those; null if it was parsed as written
 */
public record SqlText(
    String sql, @Nullable List<String> constants, CompletableFuture<List<Template>> statements) {}
