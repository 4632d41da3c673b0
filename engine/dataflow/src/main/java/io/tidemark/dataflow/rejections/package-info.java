/** Deletes stored rejected events that are too old or too many, or whose source is gone. */
@NullMarked
package io.tidemark.dataflow.rejections;

import org.jspecify.annotations.NullMarked;
