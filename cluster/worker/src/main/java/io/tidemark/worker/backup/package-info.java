/** A worker's part in continuous backups. */
@NullMarked
package io.tidemark.worker.backup;

import org.jspecify.annotations.NullMarked;
