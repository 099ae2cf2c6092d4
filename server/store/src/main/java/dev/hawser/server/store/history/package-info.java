/**
 * The committed past of each group, in files. A {@code Recorder} on the replica's loop cuts it into blocks, and the server's {@code
 * HistoryService} writes, trims, mends and reads those on a loop of its own. See {@code journal/decisions/store/history.md}.
 */
@NullMarked
package dev.hawser.server.store.history;

import org.jspecify.annotations.NullMarked;
