/** PostgreSQL's text forms of values and type names. */
@NullMarked
package io.tidemark.types.text;

import org.jspecify.annotations.NullMarked;
