package io.tidemark.plan.catalog;

import io.tidemark.types.RelationId;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.RandomAccess;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A catalog's relations, with indexes that are built at first use. Epochs and queries look
 * relations up all the time, and must not slow down with their number. Safe from any thread.
 */
final class RelationList extends AbstractList<Relation> implements RandomAccess {
  /** Building the index costs about as much as so many searches without one. */
  private static final int SEARCHES_PER_INDEX = 16;

  private final List<Relation> relations;

  /** Threads may lose each other's counts, which only delays the index. */
  private int searches;

  private volatile @Nullable Index index;
  private volatile @Nullable Set<RelationId> read;
  private volatile @Nullable Map<RelationId, ViewPriority> priorities;
  private volatile @Nullable SharedInputs inputs;

  /** The system relations are in these too. Only published relations have a name here. */
  private record Index(
      Map<RelationId, Relation> byId,
      Map<QualifiedName, Relation> byName,
      List<Relation.Source> sources,
      Map<RelationId, SourceStream> streams) {}

  private RelationList(List<Relation> relations) {
    this.relations = List.copyOf(relations);
  }

  static RelationList of(List<Relation> relations) {
    return relations instanceof RelationList indexed ? indexed : new RelationList(relations);
  }

  @Override
  public Relation get(int position) {
    return relations.get(position);
  }

  @Override
  public int size() {
    return relations.size();
  }

  @Nullable Relation find(RelationId id) {
    return isWorthIndexing() ? index().byId.get(id) : search(each -> each.id().equals(id));
  }

  @Nullable Relation find(QualifiedName name) {
    return isWorthIndexing()
        ? index().byName.get(name)
        : search(each -> !each.building() && each.qualifiedName().equals(name));
  }

  /** A transaction makes several catalogs for each statement, and hardly looks at most. */
  private boolean isWorthIndexing() {
    return index != null || ++searches > SEARCHES_PER_INDEX;
  }

  private @Nullable Relation search(Predicate<Relation> wanted) {
    for (List<? extends Relation> part : List.of(SystemRelations.ALL, relations)) {
      for (Relation relation : part) {
        if (wanted.test(relation)) {
          return relation;
        }
      }
    }
    return null;
  }

  List<Relation.Source> sources() {
    return index().sources;
  }

  @Nullable SourceStream streamWith(RelationId id) {
    return index().streams.get(id);
  }

  boolean isReadByPublishedView(RelationId id) {
    Set<RelationId> known = read;
    if (known == null) {
      known = new HashSet<>();
      for (Relation relation : withSystemRelations()) {
        if (relation instanceof Relation.View view && !view.building()) {
          known.addAll(view.reads());
        }
      }
      for (Relation relation : relations) {
        boolean isQueried = relation instanceof Relation.SourceTable && !relation.building();
        if ((isQueried || known.contains(relation.id())) && relation.stream() != null) {
          known.add(relation.stream());
        }
      }
      read = known;
    }
    return known.contains(id);
  }

  @Nullable ViewPriority priorityOf(RelationId id) {
    Map<RelationId, ViewPriority> known = priorities;
    if (known == null) {
      known = ViewPriority.ofViews(relations);
      priorities = known;
    }
    return known.get(id);
  }

  SharedInputs inputs() {
    SharedInputs known = inputs;
    if (known == null) {
      known = new SharedInputs(relations);
      inputs = known;
    }
    return known;
  }

  private Index index() {
    Index known = index;
    if (known == null) {
      Map<RelationId, Relation> byId = new HashMap<>();
      Map<QualifiedName, Relation> byName = new HashMap<>();
      for (Relation relation : withSystemRelations()) {
        byId.putIfAbsent(relation.id(), relation);
        if (!relation.building()) {
          byName.putIfAbsent(relation.qualifiedName(), relation);
        }
      }
      List<Relation.Source> sources = new ArrayList<>();
      Map<RelationId, List<Relation>> fed = new HashMap<>();
      for (Relation relation : relations) {
        if (relation instanceof Relation.Source source) {
          sources.add(source);
        }
        if (relation.stream() != null) {
          fed.computeIfAbsent(relation.stream(), _ -> new ArrayList<>()).add(relation);
        }
      }
      Map<RelationId, SourceStream> streams = new HashMap<>();
      for (Relation.Source source : sources) {
        streams.put(
            source.id(),
            new SourceStream(source, List.copyOf(fed.getOrDefault(source.id(), List.of()))));
      }
      known = new Index(byId, byName, List.copyOf(sources), streams);
      index = known;
    }
    return known;
  }

  private List<Relation> withSystemRelations() {
    return Stream.concat(SystemRelations.ALL.stream(), relations.stream()).toList();
  }
}
