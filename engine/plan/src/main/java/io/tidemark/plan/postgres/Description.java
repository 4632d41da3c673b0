package io.tidemark.plan.postgres;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.types.Column;
import java.util.ArrayList;
import java.util.List;

/**
 * A row of pg_description: one comment.
 *
 * @param listing the table of pg_catalog that has the object
 * @param column counts from 1, and is 0 for the object itself
 */
public record Description(int oid, String listing, int column, String text) {
  public static List<Description> allOf(Catalog catalog) {
    List<Description> all = new ArrayList<>();
    catalog.access().schemas().values().stream()
        .filter(schema -> !schema.comment().isEmpty())
        .forEach(
            schema -> all.add(new Description(schema.oid(), "pg_namespace", 0, schema.comment())));
    catalog
        .access()
        .comments()
        .forEach((id, texts) -> {
          Relation relation = catalog.find(id).orElse(null);
          if (relation != null) {
            String listing = relation instanceof Relation.SqlFunction ? "pg_proc" : "pg_class";
            List<String> names = relation.columns().stream().map(Column::name).toList();
            texts.forEach((column, text) -> {
              // A replacement may have left the column out.
              if (column.isEmpty() || names.contains(column)) {
                int position = column.isEmpty() ? 0 : names.indexOf(column) + 1;
                all.add(new Description(ClassEntry.oidOf(relation), listing, position, text));
              }
            });
          }
        });
    return all;
  }

  int listingOid() {
    return ClassEntry.oidOfListing(listing);
  }
}
