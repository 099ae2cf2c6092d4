/**
 * Follows each group once for the whole gateway, and keeps a copy of each share in use.
 *
 * <p>All state here belongs to the hub's loop, except what lanes read without a lock: {@link
 * dev.hawser.server.gateway.hub.GroupProgress} and {@link dev.hawser.server.gateway.hub.ShareTap}. The hub publishes
 * windows first and the closed time last, and lanes read them in the opposite order. So a window always holds every
 * entry up to a closed time that was read before it.
 *
 * <p>Loading a copy and folding entries into it are left to the loop for copies, which has the objects to itself meanwhile
 * (journal/decisions/gateway/copies.md).
 *
 * <h2>Bookmarks</h2>
 *
 * <ul>
 *   <li>A hub has a bookmark for each group that it follows, and its requests and its processes' attempts carry it. A
 *       leader whose log lacks the bookmark ignores them.
 *   <li>A process is sent the hub's bookmarks ahead of its frames, and names them in every hello. Until the hub's own
 *       bookmark is known to cover one, the attempts carry it too, and no frame from another era is sent. Gateways sign
 *       these bookmarks with the cluster's secret, together with the cluster's id, and check the signature before they
 *       ask a leader. All sessions of a gateway share one signature for each piece of a feed.
 *   <li>A share's new group knows nothing of what its former group lost before the move. So if a process brings a copy
 *       of a share that has moved, or the hub has missed the seal, the former group is asked about the process's
 *       bookmark. Until it answers, attempts that have read the old copy are denied. If it has no leader, the share is
 *       sent afresh. If it has stopped, its stores' heartbeats say so, and all gateways serve only operators.
 *   <li>Only the main session takes a process into another era, and only once its gateway knows the bookmarks that
 *       shortcuts have brought.
 * </ul>
 */
@NullMarked
package dev.hawser.server.gateway.hub;

import org.jspecify.annotations.NullMarked;
