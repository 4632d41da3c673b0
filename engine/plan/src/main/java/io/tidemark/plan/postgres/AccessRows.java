package io.tidemark.plan.postgres;

import io.tidemark.plan.access.Permissions;
import io.tidemark.plan.access.Rights;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.QualifiedName;
import io.tidemark.plan.rights.Access;
import io.tidemark.plan.rights.Acl;
import io.tidemark.plan.rights.BuiltInRole;
import io.tidemark.plan.rights.DefaultRights;
import io.tidemark.plan.rights.Privilege;
import io.tidemark.plan.rights.Schema;
import io.tidemark.plan.rights.User;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of pg_catalog's tables about roles, schemas and privileges.
 *
 * @param viewer sees only the roles that it is a member of, and the owners of what it sees
 */
record AccessRows(Catalog catalog, Rights viewer) {
  Stream<Map<String, Object>> schemas() {
    return catalog.access().schemas().entrySet().stream()
        .map(each -> {
          Schema schema = each.getValue();
          return with(
              Map.of(
                  "oid", schema.oid(), "nspname", each.getKey(), "nspowner", oidOf(schema.owner())),
              "nspacl",
              schema.granted(),
              schema.owner());
        });
  }

  /** Returns the privileges that a new cluster has on its system schemas. */
  Stream<Map<String, Object>> initial() {
    return Access.INITIAL.schemas().entrySet().stream()
        .filter(each -> QualifiedName.isSystemSchema(each.getKey()))
        .map(Map.Entry::getValue)
        .map(schema ->
            with(
                Map.of("objoid", schema.oid(), "classoid", ClassEntry.oidOfListing("pg_namespace")),
                "initprivs",
                schema.granted(),
                schema.owner()));
  }

  Stream<Map<String, Object>> usableSchemas() {
    return catalog.access().schemas().entrySet().stream()
        .filter(each ->
            viewer.actsAs(each.getValue().owner())
                || Privilege.ON_SCHEMAS.stream()
                    .anyMatch(any -> viewer.hasOnSchema(any, each.getKey())))
        .map(each -> Map.of("nspid", each.getValue().oid()));
  }

  Map<String, Object> database() {
    return with(Map.of(), "datacl", catalog.access().database(), User.BUILT_IN);
  }

  Stream<Map<String, Object>> roles(List<ClassEntry> entries) {
    return visibleRoles(entries)
        .map(name -> {
          User user = catalog.roles().find(name);
          boolean isBuiltIn = name.equals(User.BUILT_IN);
          return Map.of(
              "oid",
              oidOf(name),
              "rolname",
              name,
              "rolsuper",
              user == null ? isBuiltIn : user.administrator(),
              "rolcanlogin",
              user == null ? isBuiltIn : !user.noLogin(),
              "rolinherit",
              user == null || !user.noInherit());
        });
  }

  Stream<Map<String, Object>> members() {
    return catalog.roles().names().stream()
        .filter(this::isKnown)
        .flatMap(name -> catalog.user(name).stream())
        .flatMap(user ->
            user.groups().stream()
                .map(group -> Map.of("roleid", oidOf(group), "member", oidOf(user.name()))));
  }

  Stream<Map<String, Object>> settings() {
    return catalog.roles().names().stream()
        .filter(this::isKnown)
        .flatMap(name -> catalog.user(name).stream())
        .filter(user -> user.searchPath() != null)
        .map(user ->
            Map.of(
                "setrole",
                oidOf(user.name()),
                "setconfig",
                array(List.of("search_path=" + user.searchPath()))));
  }

  Stream<Map<String, Object>> defaults() {
    List<DefaultRights> rules = catalog.access().defaults();
    return IntStream.range(0, rules.size())
        .mapToObj(i -> {
          DefaultRights rule = rules.get(i);
          return with(
              Map.of(
                  "oid",
                  i + 1,
                  "defaclrole",
                  oidOf(rule.owner()),
                  "defaclnamespace",
                  rule.schema().isEmpty() ? 0 : catalog.access().schema(rule.schema()).oid(),
                  "defaclobjtype",
                  rule.ofSchemas() ? 'n' : 'r'),
              "defaclacl",
              rule.acl(),
              rule.owner());
        });
  }

  /** Returns the privileges on a relation that the viewer has given or got. */
  Stream<Map<String, Object>> grants(ClassEntry entry) {
    String owner = entry.owner().name();
    return Permissions.of(catalog).aclOf(entry.table()).holders().stream()
        .filter(holder -> viewer.actsAs(holder.role()) || viewer.actsAs(owner))
        .flatMap(holder ->
            holder.privileges().stream()
                .map(privilege ->
                    Map.of(
                        "relid",
                        entry.oid(),
                        "grantor",
                        owner,
                        "grantee",
                        holder.role().isEmpty() ? "PUBLIC" : holder.role(),
                        "privilege",
                        privilege,
                        "grantable",
                        Rights.of(catalog, holder.role()).actsAs(owner))));
  }

  /** Adds a relation's owner and privileges to its row. */
  Map<String, Object> ofClass(Map<String, Object> row, ClassEntry entry) {
    Permissions all = Permissions.of(catalog);
    Map<String, Object> whole =
        with(
            row,
            "relacl",
            !entry.isIndex() && all.lists(entry.table()) ? all.aclOf(entry.table()) : null,
            entry.owner().name());
    whole.put("relowner", oidOf(entry.owner().name()));
    return whole;
  }

  private Stream<String> visibleRoles(List<ClassEntry> entries) {
    Set<String> owners = new HashSet<>();
    catalog.access().schemas().values().forEach(schema -> owners.add(schema.owner()));
    catalog.access().defaults().forEach(rule -> owners.add(rule.owner()));
    ClassEntry.functionsOf(catalog)
        .values()
        .forEach(each -> owners.add(each.header().owner().name()));
    entries.forEach(entry -> owners.add(entry.owner().name()));
    return catalog.roles().names().stream().filter(name -> owners.contains(name) || isKnown(name));
  }

  private boolean isKnown(String name) {
    return viewer.has(BuiltInRole.PG_READ_ALL_DATA)
        || catalog.user(name).isEmpty()
        || viewer.isMemberOf(name);
  }

  private int oidOf(String role) {
    return catalog.roles().oidOf(role);
  }

  private static Map<String, Object> with(
      Map<String, Object> row, String column, @Nullable Acl acl, String owner) {
    Map<String, Object> whole = new HashMap<>(row);
    if (acl != null) {
      whole.put(column, array(acl.shown(owner)));
    }
    return whole;
  }

  private static String array(List<String> items) {
    return items.stream()
        .map(item -> '"' + item.replaceAll("[\"\\\\]", "\\\\$0") + '"')
        .collect(Collectors.joining(",", "{", "}"));
  }
}
