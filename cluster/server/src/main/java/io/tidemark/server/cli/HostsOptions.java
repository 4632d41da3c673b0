package io.tidemark.server.cli;

import io.tidemark.server.CommandFailure;
import io.tidemark.server.local.ClusterLayout;
import io.tidemark.server.local.ClusterLayout.Host;
import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Options that make this machine's nodes one part of a cluster on many hosts. */
final class HostsOptions {
  @Option(
      names = "--hosts",
      split = ",",
      paramLabel = "HOST[/ZONE]",
      description =
          "All hosts of the cluster. Run the same command on each; --nodes then counts for one host.")
  List<String> hosts = List.of();

  @Option(
      names = "--host",
      description = "This one among --hosts. Default: the one whose address this machine has.")
  @Nullable String host;

  @Option(
      names = "--cluster-id",
      paramLabel = "ID",
      description = "With --hosts: the same on all of them.")
  @Nullable String clusterId;

  @Option(
      names = "--create",
      description = "With --hosts: makes a new cluster, rather than join one.")
  boolean create;

  boolean areGiven() {
    if (hosts.isEmpty() && (host != null || clusterId != null || create)) {
      throw new CommandFailure("--host, --cluster-id and --create need --hosts");
    }
    return !hosts.isEmpty();
  }

  String clusterId() {
    if (clusterId == null) {
      throw new CommandFailure("--hosts needs --cluster-id");
    }
    return clusterId;
  }

  ClusterLayout layout(int nodes, int basePort) throws IOException {
    List<Host> all = hosts.stream().map(HostsOptions::parse).toList();
    List<Host> own = new ArrayList<>();
    for (Host candidate : all) {
      if (host == null ? isThisMachine(candidate) : candidate.address().equals(host)) {
        own.add(candidate);
      }
    }
    if (own.size() != 1) {
      throw new CommandFailure(
          "this machine must be exactly one of --hosts, and is %d of them; name it with --host"
              .formatted(own.size()));
    }
    return ClusterLayout.among(all, own.getFirst(), nodes, basePort);
  }

  private static Host parse(String entry) {
    String[] parts = entry.strip().split("/", 2);
    if (!parts[0].matches("[\\w.-]+")) {
      throw new CommandFailure(
          "'" + entry + "' is not HOST[/ZONE], with a name or an IPv4 address");
    }
    return new Host(parts[0], parts.length > 1 ? parts[1] : "");
  }

  private static boolean isThisMachine(Host candidate) throws IOException {
    try {
      return NetworkInterface.getByInetAddress(InetAddress.getByName(candidate.address())) != null;
    } catch (UnknownHostException e) {
      throw new CommandFailure("cannot find the host " + candidate.address());
    }
  }
}
