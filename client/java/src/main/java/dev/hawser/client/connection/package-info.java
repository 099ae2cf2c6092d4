/**
 * Keeps one session with some gateway alive: dialling, liveness, tokens, batching, and requests that get one reply.
 *
 * <h2>Losing a gateway</h2>
 *
 * <p>A process resumes at any gateway from its view. It leaves one in a single way: it starts a <i>candidate</i>
 * session at another gateway, keeps working, and switches once the candidate has shown that it would do better.
 *
 * <ul>
 *   <li>If its gateway has been silent for about 0.4 s, it takes the candidate that welcomes it first.
 *   <li>If its shares are very large, and the next gateway has yet to copy them, it goes back as soon as the last one
 *       answers and still has them.
 *   <li>If its gateway cannot reach some open share, it takes a candidate that reaches more of them. Until then the
 *       candidate is told of no other share, so it copies none in vain. The process asks ever more rarely, as the group
 *       itself may be down.
 *   <li>If that gateway has named the gateways that it does not hear, the process asks them all, a quarter of a second
 *       apart, every few seconds. A process without shares needs only a welcome.
 *   <li>If three dials in a row meet with silence, it asks five or six more addresses at once.
 *   <li>If it has been refused, and an address that it has only learned is silent for half a second, it asks three
 *       given ones again.
 *   <li>If its gateway is stopping, or has referred it, it switches once the candidate has copied its shares.
 * </ul>
 *
 * <p>After 1.75 s with no answer from any gateway, a shortcut's included, it refuses commits. A distant process waits
 * longer, by the round trips that dialling takes, but at most 3 s. A process that has itself been paused knows nothing
 * current, so its commits wait up to 1.5 s more for a session. Gateways tell their sessions of each other.
 *
 * <p>A gateway that is <b>stopping</b> gives its processes notice, a few at a time, and goes on serving them. After 10
 * s those that have not moved are sent away (journal/decisions/host/handing-over.md).
 */
@NullMarked
package dev.hawser.client.connection;

import org.jspecify.annotations.NullMarked;
