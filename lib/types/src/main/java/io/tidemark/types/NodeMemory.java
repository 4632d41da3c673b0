package io.tidemark.types;

/**
 * How one node's heap is divided: a tree of {@link MemoryPool}s whose root is the heap.
 *
 * <p>The floors, the headroom and the queries' limit add up to the whole heap. So whatever another
 * pool takes beyond its floor is taken from queries, and never from the dataflow.
 */
public final class NodeMemory {
  private static final long MAX_READ_CACHE_BYTES = 64 << 20;
  private static final long MAX_SENT_WRITE_BYTES = 256 << 20;
  private static final long MAX_QUEUED_WRITE_BYTES = 1 << 30;

  private final MemoryPool heap;
  private final MemoryPool dataflow;
  private final MemoryPool fetches;
  private final MemoryPool messages;
  private final MemoryPool sentMessages;
  private final MemoryPool queuedWrites;
  private final MemoryPool queries;
  private final MemoryPool sessions;
  private final MemoryPool sentWrites;

  /** Divides a heap. Only a worker's keeps a floor for the dataflow. */
  public NodeMemory(long heapBytes, boolean worker) {
    heap = new MemoryPool(heapBytes);
    // The headroom is for the collector, and for the copies that the store makes of changed rows.
    heap.reserve(heapBytes / 6);
    // A cache fills its room and stays full.
    heap.reserve(planCacheBytes() + readCacheBytes());

    dataflow = heap.child(worker ? heapBytes / 4 : 0, heapBytes);
    fetches = dataflow.child(0, heapBytes / 4);
    messages = dataflow.child(0, heapBytes / 4);
    sentMessages = dataflow.child(0, heapBytes / 32);
    queuedWrites = dataflow.child(0, Math.min(MAX_QUEUED_WRITE_BYTES, heapBytes / 4));

    queries = heap.child(0, heapBytes / 3);
    sessions = heap.child(heapBytes / 8, heapBytes / 4);
    long writeBytes = Math.min(MAX_SENT_WRITE_BYTES, heapBytes / 4);
    sentWrites = heap.child(writeBytes / 8, writeBytes);
  }

  /** Divides this process's heap. */
  public static NodeMemory ofProcess(boolean worker) {
    return new NodeMemory(Runtime.getRuntime().maxMemory(), worker);
  }

  public long heapBytes() {
    return heap.limitBytes();
  }

  /** Returns the pool of all that keeps views up to date. */
  public MemoryPool dataflow() {
    return dataflow;
  }

  /** Returns the dataflow's pool for records that sources have fetched. */
  public MemoryPool fetches() {
    return fetches;
  }

  /** Returns the dataflow's pool for messages that wait to be sent to other nodes. */
  public MemoryPool messages() {
    return messages;
  }

  /** Returns the dataflow's pool for messages that are kept in case they were lost. */
  public MemoryPool sentMessages() {
    return sentMessages;
  }

  /** Returns the dataflow's pool for writes that wait for their epoch. */
  public MemoryPool queuedWrites() {
    return queuedWrites;
  }

  /** Returns the pool of running queries, and of their parts that run on this node's worker. */
  public MemoryPool queries() {
    return queries;
  }

  /** Returns the pool of connections, and of their statements and open transactions. */
  public MemoryPool sessions() {
    return sessions;
  }

  /** Returns the pool of writes that the gateway has sent, and may have to send again. */
  public MemoryPool sentWrites() {
    return sentWrites;
  }

  /** Returns what queries, sessions and their writes hold now. */
  public long clientBytes() {
    return queries.usedBytes() + sessions.usedBytes() + sentWrites.usedBytes();
  }

  /** Returns how much of the headroom the open transactions of all sinks share. */
  public long sinkBytes() {
    return heapBytes() / 16;
  }

  public long planCacheBytes() {
    return heapBytes() / 16;
  }

  public long readCacheBytes() {
    return Math.min(MAX_READ_CACHE_BYTES, heapBytes() / 32);
  }
}
