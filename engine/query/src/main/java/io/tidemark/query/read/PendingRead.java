package io.tidemark.query.read;

import java.util.concurrent.CompletableFuture;

/** A request that a shard has been sent. */
record PendingRead(int shard, CompletableFuture<byte[]> answer) {}
