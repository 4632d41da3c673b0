package io.tidemark.server.node;

import io.tidemark.consensus.restart.Loss;
import io.tidemark.protocol.Role;
import io.tidemark.server.credentials.Credentials;
import io.tidemark.types.NodeId;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Set;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * How one node runs.
 *
 * @param listen the {@code host:port} for traffic between nodes
 * @param advertise the {@code host:port} at which other nodes reach it
 * @param coordinators every coordinator's advertised address
 * @param lostCoordinators those that the operator says are gone for good, with all that only they
 *     held
 * @param lostWorkers those that the operator says not to wait for after a restart
 * @param machine replicas of a shard go on different machines where there are enough
 * @param zone and in different zones
 * @param lanes how many threads run the dataflow
 * @param shards how many shards a new cluster gets
 * @param workers how many workers a new cluster waits for
 * @param groupedFrom from how many workers on they talk through groups
 * @param credentials null for a node that neither encrypts nor asks for passwords
 */
public record NodeConfig(
    NodeId name,
    String clusterId,
    Set<Role> roles,
    Path dataDir,
    String listen,
    String advertise,
    InetSocketAddress sqlAddress,
    SortedMap<NodeId, String> coordinators,
    Loss lostCoordinators,
    Set<NodeId> lostWorkers,
    String machine,
    String zone,
    int lanes,
    long memoryBytes,
    int shards,
    int workers,
    int groupedFrom,
    @Nullable Credentials credentials) {}
