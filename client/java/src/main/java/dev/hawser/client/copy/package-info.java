/**
 * How a process stores the objects of a share: a <i>base</i> of packed {@link dev.hawser.client.copy.Pages}, and a
 * {@link dev.hawser.client.copy.Tail} of the changes since, indexed by key. A frame only appends to the tail, and a full
 * tail is <i>folded</i> into the pages in key order. Neither holds a pointer for each object, so the collector has
 * little to trace. {@code journal/decisions/client/client-views.md} has the measurements.
 */
@NullMarked
package dev.hawser.client.copy;

import org.jspecify.annotations.NullMarked;
