package io.tidemark.plan.postgres;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.QualifiedName;
import io.tidemark.plan.catalog.Relation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The rows of pg_depend, by which tools learn in which order to create objects. As in PostgreSQL, a
 * view depends on its inputs through a rule. The system tables are listed as a built-in extension,
 * since they belong to no user.
 */
final class DependencyRows {
  static final int EXTENSION_OID = 13002;

  private static final Pattern MAY_GROUP = Pattern.compile("(?i)\\bgroup\\b");

  private final Catalog catalog;
  private final Set<Integer> listed;
  private final List<Map<String, Object>> rows = new ArrayList<>();

  private record Address(String listing, int oid) {}

  private DependencyRows(Catalog catalog, List<ClassEntry> entries) {
    this.catalog = catalog;
    listed = entries.stream().map(ClassEntry::oid).collect(Collectors.toSet());
  }

  /** Returns the rows that name no relations but the given ones. */
  static List<Map<String, Object>> of(Catalog catalog, List<ClassEntry> entries) {
    DependencyRows all = new DependencyRows(catalog, entries);
    all.add(all.schema(QualifiedName.TIDEMARK), 'e', new Address("pg_extension", EXTENSION_OID));
    entries.forEach(all::addRelation);
    ClassEntry.functionsOf(catalog)
        .forEach((oid, function) -> {
          Address own = new Address("pg_proc", oid);
          all.add(own, 'n', all.schema(function.qualifiedName().schema()));
          all.addInputs(own, function);
        });
    return all.rows;
  }

  /** Returns whether it is a user's view, and so has a rule with the same id. */
  static boolean hasRule(ClassEntry entry) {
    return !entry.isIndex()
        && entry.table() instanceof Relation.Derived
        && !QualifiedName.isSystemSchema(entry.schema());
  }

  private void addRelation(ClassEntry entry) {
    Address own = new Address("pg_class", entry.oid());
    Address table = new Address("pg_class", entry.tableOid());
    if (entry.schema().equals(QualifiedName.TIDEMARK)) {
      add(own, 'e', new Address("pg_extension", EXTENSION_OID));
    } else if (entry.isPrimaryKey()) {
      Address key = new Address("pg_constraint", entry.constraintOid());
      add(key, 'a', table);
      add(own, 'i', key);
    } else if (entry.isIndex()) {
      add(own, 'a', table);
    } else if (!QualifiedName.isSystemSchema(entry.schema())) {
      add(own, 'n', schema(entry.schema()));
    }
    if (hasRule(entry)) {
      Address rule = new Address("pg_rewrite", entry.oid());
      add(rule, 'i', own);
      addInputs(rule, (Relation.Derived) entry.table());
    }
  }

  private void addInputs(Address own, Relation.Derived text) {
    for (Relation input :
        text.dependencies().stream().flatMap(id -> catalog.find(id).stream()).toList()) {
      int oid = ClassEntry.oidOf(input);
      if (input instanceof Relation.SqlFunction) {
        add(own, 'n', new Address("pg_proc", oid));
      } else if (listed.contains(oid)) {
        add(own, 'n', new Address("pg_class", oid));
        // A query that groups by a key may select the table's other columns.
        if (input instanceof Relation.Table table
            && !table.primaryKey().isEmpty()
            && MAY_GROUP.matcher(text.definition().sql()).find()) {
          add(own, 'n', new Address("pg_constraint", oid + 2));
        }
      }
    }
  }

  private Address schema(String name) {
    return new Address("pg_namespace", catalog.access().schema(name).oid());
  }

  private void add(Address dependent, char kind, Address needed) {
    rows.add(
        Map.of(
            "classid",
            ClassEntry.oidOfListing(dependent.listing),
            "objid",
            dependent.oid,
            "objsubid",
            0,
            "refclassid",
            ClassEntry.oidOfListing(needed.listing),
            "refobjid",
            needed.oid,
            "refobjsubid",
            0,
            "deptype",
            kind));
  }
}
