/** PostgreSQL's type ids and binary format. */
@NullMarked
package io.tidemark.gateway.format;

import org.jspecify.annotations.NullMarked;
