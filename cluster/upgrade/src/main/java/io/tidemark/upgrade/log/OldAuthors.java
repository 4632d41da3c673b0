package io.tidemark.upgrade.log;

import io.tidemark.plan.catalog.AccessChange;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Principal;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;

/** The rule of the releases in which only administrators changed anything. */
final class OldAuthors {
  private OldAuthors() {}

  /**
   * Fails unless a catalog lets its author commit a transaction, and has the users that it means.
   */
  static void require(Statement.Steps transaction, Catalog catalog) {
    Principal author =
        transaction.author() == null ? Principal.BUILT_IN : transaction.author().user();
    if (!author.isBuiltIn()
        && !author.in(catalog.roles()).administrator()
        && (transaction.writes()
            || !transaction.parts().stream().allMatch(ddl -> changesOwnPassword(author, ddl)))) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied: role \"%s\" may only read".formatted(author.name()));
    }
    transaction.requireUsers(catalog);
  }

  private static boolean changesOwnPassword(Principal author, Statement.Ddl ddl) {
    return ddl instanceof AccessChange.ChangeUser change
        && change.verb() == AccessChange.ChangeUser.Verb.ALTER
        && change.name().equals(author.name())
        && change.administrator() == null;
  }
}
