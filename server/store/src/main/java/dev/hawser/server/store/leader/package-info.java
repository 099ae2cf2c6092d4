/**
 * What a group's leader does. All of it lives in memory for one term, and a successor starts it afresh.
 *
 * <h2>Batches and their times</h2>
 *
 * <p>A leader keeps one batch in flight, and whatever arrives meanwhile rides in the next. Only once 128 commands wait
 * does that go early, with up to four in flight. So batches grow with the load, and no timer is on a commit's way.
 * A sole group has up to 16 in flight, and while half of those are free, a batch takes at most 256 bundled attempts. An
 * attempt on a hot key does not wait for that. It gets a small batch of its own, which other servers' gateways are fed
 * only with the next one. A group does nothing else while it applies a batch, so what one attempt may cost is bounded
 * before any of it is spent (journal/decisions/store/hostile-clients.md).
 *
 * <p>The leader suggests two margins around the present (journal/decisions/store/closed-times.md, journal/decisions/store/handoff.md):
 *
 * <ul>
 *   <li><b>Headroom.</b> A busy group proposes a time a few milliseconds ahead. The votes are usually in before its
 *       stamps get there, and the attempt has then held no share back.
 *   <li><b>Lag.</b> A group with a hot key stamps its batches a little in the past, at a time that the key's writers
 *       already have for their other shares. The lag follows the waits that those writers report, up to 30 ms. It never
 *       reaches behind a commit that was confirmed before the attempt's call began.
 * </ul>
 *
 * <p>A leader that misses a vote asks again, also by way of a third leader in case one link has stalled. A gateway that
 * waits for a quiet group asks it to close the time.
 */
@NullMarked
package dev.hawser.server.store.leader;

import org.jspecify.annotations.NullMarked;
