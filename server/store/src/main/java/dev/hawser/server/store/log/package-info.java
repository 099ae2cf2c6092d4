/** What a group's log holds, what applying it adds to the feed, and the bound on what that may cost. */
@NullMarked
package dev.hawser.server.store.log;

import org.jspecify.annotations.NullMarked;
