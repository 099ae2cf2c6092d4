/** Reads the cluster's history, page by page. It needs only requests and their replies, and no view. */
@NullMarked
package dev.hawser.client.feed;

import org.jspecify.annotations.NullMarked;
