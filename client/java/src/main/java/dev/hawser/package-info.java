/**
 * Live shared objects with strictly serializable transactions. Start at {@link dev.hawser.Hawser}.
 *
 * <p>A {@link dev.hawser.Share} holds named collections of plain records. A collection is only a handle: each read names
 * the {@link dev.hawser.Snapshot} or {@link dev.hawser.Transaction} to read from, and each write names its transaction.
 * Every type here is safe for use by many threads, except a transaction and the builder.
 */
@NullMarked
package dev.hawser;

import org.jspecify.annotations.NullMarked;
