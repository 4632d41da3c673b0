/** Binds the types, functions and constructs with which PostgreSQL's clients read its catalog. */
@NullMarked
package io.tidemark.sql.bind.catalog;

import org.jspecify.annotations.NullMarked;
