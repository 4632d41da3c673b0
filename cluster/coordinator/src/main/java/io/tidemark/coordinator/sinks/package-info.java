/** The leading coordinator's part in sinks: what may be sent, by whom, and when a sink stops. */
@NullMarked
package io.tidemark.coordinator.sinks;

import org.jspecify.annotations.NullMarked;
