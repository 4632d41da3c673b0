package io.tidemark.consensus.restart;

import io.tidemark.types.NodeId;
import java.util.Set;

/**
 * The operator's word that some voters' logs are gone for good.
 *
 * @param incident counts such losses in the cluster's life, from 1. The word holds only until the
 *     cluster has recovered from that one, so that it does no harm if it is left in a command line.
 */
public record Loss(Set<NodeId> voters, int incident) {
  public static final Loss NONE = new Loss(Set.of(), 0);
}
