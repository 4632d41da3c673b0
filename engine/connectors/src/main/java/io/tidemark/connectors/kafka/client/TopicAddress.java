package io.tidemark.connectors.kafka.client;

import io.tidemark.plan.source.Mirrors;
import java.util.List;
import org.apache.kafka.common.Node;

/**
 * Where a topic is, and how to get in.
 *
 * @param seeds the brokers to ask first, with negative ids that no real broker has
 */
public record TopicAddress(List<Node> seeds, String topic, BrokerLogin login, Mirrors mirrors) {}
