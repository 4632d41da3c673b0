/** The object stores that backups can use. */
@NullMarked
package io.tidemark.server.objects;

import org.jspecify.annotations.NullMarked;
