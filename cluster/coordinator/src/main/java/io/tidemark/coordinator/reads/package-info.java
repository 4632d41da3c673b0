/**
 * What decides which epochs gateways may read: their leases, pins, and the confirmation of epochs.
 */
@NullMarked
package io.tidemark.coordinator.reads;

import org.jspecify.annotations.NullMarked;
