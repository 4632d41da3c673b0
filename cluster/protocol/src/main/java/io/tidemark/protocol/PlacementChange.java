package io.tidemark.protocol;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.tidemark.protocol.Placement.Member;
import io.tidemark.runtime.codec.Codec;
import io.tidemark.runtime.codec.Stored;
import io.tidemark.types.NodeId;
import io.tidemark.types.Stamp;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;

/**
 * What turns one version of the placement into a later one. It is packed once, however many nodes
 * it goes to. A change from version 0 holds the whole placement, and so fits any earlier version.
 */
public record PlacementChange(long fromVersion, long toVersion, byte[] packed) {
  /**
   * What differs.
   *
   * @param generationId 0 if the generation has none
   * @param lineage null if it follows from the earlier one and the base
   * @param grid null if it is the same
   */
  @Stored("placement-difference")
  public record Difference(
      long generation,
      long generationId,
      Stamp base,
      @Nullable Lineage lineage,
      @JsonProperty("minCopies") int minReplicas,
      int minMachines,
      List<Member> members,
      List<NodeId> formerMembers,
      SortedMap<NodeId, String> addresses,
      SortedMap<NodeId, String> machines,
      List<NodeId> forgotten,
      SortedMap<Integer, ShardPlacement> shards,
      @Nullable WorkerGroups grid) {}

  public static PlacementChange between(Placement old, Placement next) {
    Set<Member> oldMembers = new HashSet<>(old.members());
    Set<NodeId> members = new HashSet<>(next.memberNodes());

    SortedMap<Integer, ShardPlacement> shards = new TreeMap<>();
    for (int shard = 0; shard < next.shards().size(); shard++) {
      ShardPlacement replicas = next.shards().get(shard);
      if (shard >= old.shards().size() || !replicas.equals(old.shards().get(shard))) {
        shards.put(shard, replicas);
      }
    }
    long generationId = next.lineage().idOf(next.generation());
    boolean lineageFollows =
        next.lineage().equals(lineageAfter(old, next.generation(), generationId, next.base()));
    Difference difference =
        new Difference(
            next.generation(),
            generationId,
            next.base(),
            lineageFollows ? null : next.lineage(),
            next.redundancy().replicas(),
            next.redundancy().machines(),
            next.members().stream().filter(member -> !oldMembers.contains(member)).toList(),
            old.memberNodes().stream().filter(node -> !members.contains(node)).toList(),
            next.addressesSince(old),
            next.machinesSince(old),
            old.addresses().keySet().stream()
                .filter(node -> !next.addresses().containsKey(node))
                .toList(),
            shards,
            next.grid().equals(old.grid()) ? null : next.grid());
    return new PlacementChange(
        old.version(),
        next.version(),
        read(new DeflaterInputStream(new ByteArrayInputStream(Codec.encode(difference)))));
  }

  /** Applies those of the changes that fit, in order. Returns the same placement if none does. */
  public static Placement apply(Placement placement, List<PlacementChange> changes) {
    Placement result = placement;
    for (PlacementChange change : changes) {
      if (change.fromVersion == result.version()) {
        result = change.applyTo(result);
      } else if (change.fromVersion == 0 && change.toVersion > result.version()) {
        result = change.applyTo(Placement.NONE);
      }
    }
    return result;
  }

  private Placement applyTo(Placement old) {
    Difference difference =
        Codec.decode(
            read(new InflaterInputStream(new ByteArrayInputStream(packed))), Difference.class);
    SortedMap<NodeId, Member> members = new TreeMap<>();
    old.members().forEach(member -> members.put(member.node(), member));
    difference.formerMembers.forEach(members::remove);
    difference.members.forEach(member -> members.put(member.node(), member));
    SortedMap<NodeId, String> addresses = new TreeMap<>(old.addresses());
    difference.forgotten.forEach(addresses::remove);
    addresses.putAll(difference.addresses);

    SortedMap<NodeId, String> machines = new TreeMap<>(old.redundancy().machineOf());
    difference.forgotten.forEach(machines::remove);
    machines.putAll(difference.machines);
    List<ShardPlacement> shards = new ArrayList<>(old.shards());
    difference.shards.forEach((shard, replicas) -> {
      if (shard < shards.size()) {
        shards.set(shard, replicas);
      } else {
        shards.add(replicas);
      }
    });
    return new Placement(
        toVersion,
        difference.generation,
        difference.base,
        Objects.requireNonNullElse(
            difference.lineage,
            lineageAfter(old, difference.generation, difference.generationId, difference.base)),
        List.copyOf(members.values()),
        addresses,
        new Redundancy(difference.minReplicas, difference.minMachines, machines),
        shards,
        Objects.requireNonNullElse(difference.grid, old.grid()));
  }

  private static Lineage lineageAfter(Placement old, long generation, long id, Stamp base) {
    return generation == old.generation()
        ? old.lineage()
        : old.lineage().then(generation, base.epoch()).naming(generation, id);
  }

  private static byte[] read(InputStream stream) {
    try (stream) {
      return stream.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
