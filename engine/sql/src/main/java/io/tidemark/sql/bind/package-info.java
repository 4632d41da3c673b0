/** What all binders share: scopes, parameters, names and types. */
@NullMarked
package io.tidemark.sql.bind;

import org.jspecify.annotations.NullMarked;
