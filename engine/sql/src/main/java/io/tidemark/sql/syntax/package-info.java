/** The lexer and the parser. */
@NullMarked
package io.tidemark.sql.syntax;

import org.jspecify.annotations.NullMarked;
