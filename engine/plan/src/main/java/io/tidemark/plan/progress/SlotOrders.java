package io.tidemark.plan.progress;

/**
 * What the reader of a replication slot is told.
 *
 * @param committed where a new reader starts, and all that any may confirm
 * @param millis the leader's time. A reader takes the slot only from one with older orders.
 */
public record SlotOrders(SlotState committed, long millis) implements ReaderOrders {}
