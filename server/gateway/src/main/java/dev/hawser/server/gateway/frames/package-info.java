/**
 * Keeps a session's view moving: when it gets a frame, what the frame holds, and how new shares join.
 *
 * <p>A hub fetches a share from its leader in chunks. The leader cuts each from the share as it then is, so it keeps no
 * old copy however slow the hub is, and the hub gives each key the feed's entries that came after its chunk. Keys that
 * rise, as in a queue, could keep such a copy from ever ending. So once it has sent as many keys as the share had at
 * first, the leader freezes the share for the rest. In each group such copies take turns, unless the heap has room for
 * several.
 *
 * <p>For each share in use, the hub keeps a <b>base</b>, which has the objects as of some time, and a <b>tail</b> of
 * the latest entries, which reaches back to the base or further. A process that is within the tail is sent entries. One that is further behind is sent the <b>net
 * change</b> since its view, or else a fresh copy. Both are as of the frame's own time: the lane folds the tail in, a
 * slice at a time, so an open downloads about what the share holds.
 *
 * <p>Frames go out on a <b>beat</b> to a process that only watches, and as soon as possible when its own commit or turn
 * is waiting. The next beat is counted from the last frame of either kind. A session whose shares change in every beat waits
 * longer if its lane has many such, or either end is short of time ({@code Cadence}). Every replica keeps the last seconds of the feed, so a hub carries on where it was after a failover.
 *
 * <h2>Slow links</h2>
 *
 * <p>Frames have no queue. A session's next frame is made when its link has room, so a slow process costs a gateway one
 * frame and one share's net change at most (journal/decisions/gateway/slow-links.md). That frame keeps its shares as they were. All
 * frames together may keep a fifth of the heap alive in that way, and beyond it those that are furthest from their end
 * lose their sessions (journal/bugs/old-copies-pile-up.md).
 *
 * <ul>
 *   <li><b>Room</b> is not what the socket will take, since kernels and modems take minutes' worth. The process sends
 *       receipts for the bytes that it has read, and the gateway keeps on the way only what the link carries in a round
 *       trip and 150 ms.
 *   <li>Frames leave in parts of a quarter of that, and a larger object leaves in fragments. Verdicts and the answers
 *       to probes go between the parts, so a download delays them little and is never taken for silence.
 *   <li>A packet with long replies, such as a list of shares, leaves in parts too. Nothing goes between those, and each
 *       is a sign of life.
 *   <li>Once packets have queued on a link for a second, the rest of each frame goes as its net change, if that is a
 *       quarter smaller. The view then advances as often as the net changes fit through the link. A process that was
 *       only paused still gets every commit.
 * </ul>
 *
 * <p><b>An interrupted download is resumed.</b> Copies and net changes go through a share's keys in order. Between
 * their parts the gateway sends <b>resume points</b>, each of which says up to which key the process now has the share
 * as of which view. The process keeps what it has staged beside the last point, shows none of it, and names the point
 * in its next hello. Any gateway can then send, in a frame like any other, the whole objects that have changed since
 * below that key, and all the rest. So the view is still that of one frame, and gateways keep nothing for a process
 * that is away. Bookmarks go ahead of a point, so that nothing is kept of a history that is lost.
 *
 * <p>The download starts again if the gateway has forgotten deletes that it would need. While a share is being
 * downloaded slowly, that gateway remembers them ten times as long as usual, unless it is short of memory. A process
 * gives up what it has kept after ten minutes without progress, and its hello has room for the points of some 1,000
 * shares, of which the largest come first.
 */
@NullMarked
package dev.hawser.server.gateway.frames;

import org.jspecify.annotations.NullMarked;
