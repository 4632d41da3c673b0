/** The log and the manifest. */
@NullMarked
package io.tidemark.storage.file;

import org.jspecify.annotations.NullMarked;
