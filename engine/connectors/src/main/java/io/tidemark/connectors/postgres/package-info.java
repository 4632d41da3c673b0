/** Reads PostgreSQL's tables through a replication slot. See journal/postgres-as-a-source.md. */
@NullMarked
package io.tidemark.connectors.postgres;

import org.jspecify.annotations.NullMarked;
