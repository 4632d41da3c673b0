/** The PostgreSQL protocol and SQL sessions. */
@NullMarked
package io.tidemark.gateway;

import org.jspecify.annotations.NullMarked;
