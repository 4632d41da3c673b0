package io.tidemark.connectors.kafka.batch;

import java.io.InputStream;
import java.util.function.Supplier;

/**
 * The records of a batch that has only its header, since they are packed in another way.
 *
 * @param opener gives their bytes, as Kafka has them once it has unpacked a batch
 * @param heapBytes what unpacking them takes, beyond what any batch may
 */
public record StoredRecords(Supplier<InputStream> opener, long heapBytes) {}
