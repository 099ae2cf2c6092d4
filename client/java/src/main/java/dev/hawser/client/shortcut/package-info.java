/**
 * Takes turns on hot keys through the gateway on the very server that leads them, which saves two hops in each handoff. A
 * shortcut is only ever a faster way: whatever goes wrong with one, the main session does the work instead.
 *
 * <p>The time from one commit on an object to the next, while somebody waits, is a <b>handoff</b>. Through a gateway it
 * takes six hops. A leader calls a key <b>hot</b> while different processes ask for turns on it over 20 times a second, up to eight in a share,
 * and the key's writers then open a second session to the leader's own server, a <b>shortcut</b>, which takes four. It
 * holds only the shares of that one group, and the hub there keeps only their latest entries.
 *
 * <p>Mostly that is all of the process's shares, so the grant carries the view. Most of it goes ahead, while the last
 * holder's attempt is replicated. That attempt has a small batch of its own (journal/decisions/store/one-group-handoff.md).
 *
 * <p>If the group has three replicas, the writers also have shortcuts to the followers' servers, and a handoff takes three hops. The
 * leader's grant comes early and names a view. Whoever is next asks the followers for a frame with the key's next write, and the first
 * frame that reaches that view begins the turn (journal/decisions/store/three-hops.md).
 *
 * <p>A body's snapshot counts as its process's view, so a holder with shares in other groups needs those too, from its gateway. Just before it asks for the turn, and
 * again when it hears that it is next, the process fetches an <b>excerpt</b> of them: each share's entries as far as
 * that share is closed. Entries up to a closed time are the same from any source, so the view is simply the lowest time
 * to which all open shares have been brought. Thanks to the lag, the excerpt nearly always reaches far enough, and the
 * handoff waits for no other group.
 *
 * <p>Nothing depends on a shortcut. If it fails, refuses or falls silent, the main session asks or sends again. A turn
 * that is still waiting moves back once there is a shortcut.
 */
@NullMarked
package dev.hawser.client.shortcut;

import org.jspecify.annotations.NullMarked;
