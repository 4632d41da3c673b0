/** The leader's part in continuous backups. No commit waits for any of it. */
@NullMarked
package io.tidemark.coordinator.backup;

import org.jspecify.annotations.NullMarked;
