/** How a leader keeps gateways up to date: the feed of its log, copies of its shares, and proofs of freshness. */
@NullMarked
package dev.hawser.server.store.feed;

import org.jspecify.annotations.NullMarked;
