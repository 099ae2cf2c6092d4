/**
 * Shares as keys and bytes: the seam between the protocol engine, which supplies snapshots and sends attempts, and the
 * typed collections, which know nothing of the protocol.
 */
@NullMarked
package dev.hawser.client.raw;

import org.jspecify.annotations.NullMarked;
