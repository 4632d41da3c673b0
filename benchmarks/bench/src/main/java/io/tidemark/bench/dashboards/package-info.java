/** Many subscribers on the main job. */
@NullMarked
package io.tidemark.bench.dashboards;

import org.jspecify.annotations.NullMarked;
