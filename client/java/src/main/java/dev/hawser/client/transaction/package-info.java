/**
 * Takes a transaction from its body to its outcome. {@code Bodies} runs the body of a {@code Call} off the loop on a {@code Draft}, which
 * is sealed into a {@code Submission}. On the loop, the call then decides whether to send that, to wait for {@code Admission}
 * or, as its {@code Contention} says, in {@code Lines} or for a {@code Turn}. All of this is policy. What a caller may be told is decided in {@code
 * dev.hawser.client.safety}.
 *
 * <h2>Overload</h2>
 *
 * <p>Work waits in the process, before its body has run, where it has no snapshot to go stale and costs the cluster
 * nothing (journal/decisions/client/cutting-a-growing-queue.md).
 *
 * <ol>
 *   <li><b>A limit on delay.</b> A process limits its attempts in flight by how long they take to come back in its view. If
 *       most take more than twice the idle time plus 120 ms, or many calls await turns, the limit falls to a little
 *       less than carries the process's best recent rate. Otherwise it creeps up. Calls that await turns count against
 *       it, but for up to 100 in one share, since a hot object must hold up only its own callers. If the delay stays all the same, and
 *       the process asks for no more than it used to get, the limit widens again. Reruns go ahead of new calls. While a
 *       probe is a quarter of a second overdue, new calls wait too, but for four at a time, since the gateway has not even read
 *       what was sent. A slow denial counts as a slow attempt, and one that has overtaken a backlog does not count.
 *   <li><b>A limit on losses.</b> While over one attempt in twelve loses to another process, a process with over 256 in
 *       flight sends fewer, but always enough to fill its link ({@code ContentionLimit}).
 *   <li><b>A queue that keeps growing is cut short</b> ({@code Cuts}), and its callers are told when to try again. So a burst or a stall only
 *       costs time.
 *   <li><b>A call is also refused if it cannot get through in the time that it has left.</b> A queue that has had to do that allows two
 *       thirds of that time ({@code WaitForecast}).
 *   <li><b>Each queue applies that rule for itself:</b> the process's, that of each busy key or share in the process,
 *       and in a gateway that of each group. So a hot key harms only its own callers, and a gateway is protected from
 *       clients that do not hold back. A lane sends a group only what that serves in 0.3 s, and at least 256 attempts.
 *       The rest wait in the lane, but for reruns and a process's only attempt. A process whose attempt has waited
 *       there for 0.7 s, or has found no room, is asked to halve its limit. It sends an attempt that found no room again.
 *   <li><b>A view that stands still</b> for a second makes calls that read and write wait, but for four at a time, and
 *       puts off their requests for turns. They could only lose, and hold off others.
 *   <li><b>An outage leaves no backlog.</b> Just after a share was unavailable, or the gateways had sent the process
 *       away, it watches its oldest request for a turn there. While that has waited over 0.5 s, it refuses any other
 *       call that has waited 120 ms for the share's keys. It stops watching when 2 s of calls have brought no refusal,
 *       and after 6.5 s at most.
 *   <li><b>A gateway that is short of processor time serves all alike.</b> Large frames get as much of its time as its
 *       other work. While it is very late, or over a tenth of its views are a second behind through no fault of their
 *       links, it has all its processes halve their limits, down to one attempt.
 * </ol>
 */
@NullMarked
package dev.hawser.client.transaction;

import org.jspecify.annotations.NullMarked;
