package io.tidemark.worker.exchange;

import io.tidemark.types.NodeId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Members that pass rows in one hop. Each receiver must learn how many messages each sender sent
 * it.
 *
 * @param collector the sender who gathers those numbers and hands them out, so that a pair without
 *     rows needs no message. Without one, each sender tells each receiver.
 */
record HopPeers(List<NodeId> senders, List<NodeId> receivers, @Nullable NodeId collector) {}
