/**
 * A group's memory of outcomes, at a few bytes each.
 *
 * <p>Outcomes are kept from an id's birth. So a process sends nothing while its news of the cluster's time is over a
 * minute old, as after a long pause. If an id that the library made has aged by a minute before an attempt, the call
 * takes a new one and runs again. An id that the application asks for is born at the last time heard, and is refused
 * once that is four minutes old. It is never estimated, since a process's clocks may jump, and cluster time may stand
 * still while all servers are down.
 *
 * <p>Each group keeps a <b>ledger</b> of its commits and its noes. To {@code resolve} an id, a gateway has the
 * directory and then every group log a <b>fence</b>, behind which no attempt of the id passes. If one group has the
 * commit, that is the answer. If one still has the id prepared, the gateway asks again. If none has anything, then
 * nothing was written and nothing ever will be. A commit is final without any fence, so while the directory does not
 * answer, the gateway asks the groups whether they have one. When there is no memory for one more fence, a <b>wide
 * fence</b> takes its place. It shuts all the ids that the identity had by that birth, and is one number for each
 * identity. The directory's fence tells how many groups there are, and a group that is added later takes so old an id
 * only if group 1, which has every fence, votes on the attempt too. The gateway sees to that. Before the directory adds
 * groups, it has group 1 log their number, and takes over the highest birth that group 1 has fenced by then. Group 1
 * names that number with each fence, and a gateway that knows of so many groups needs no answer from the directory.
 *
 * <p><b>The library's ids are forgotten once their outcomes have been delivered.</b> Each attempt acknowledges a few
 * ranges of its origin's births whose callers have been told. A group drops their records and keeps the ranges, in
 * which no attempt passes any more, so a late copy applies nothing. An unknown or a long call is only a gap between two
 * ranges, and holds nothing else back. An id that was fenced or adopted first is exempt. A commit across groups stays
 * until each of its own groups has said that it has decided it, since one that is still prepared will ask for the vote
 * (journal/decisions/store/one-log-outcomes.md).
 *
 * <p><b>All else is forgotten by time:</b> the application's ids, fences, unknowns, and the ranges themselves. A ledger
 * takes no attempt of an id that was born below its floor. Forgotten ids resolve as <i>expired</i>. The floor moves
 * only once a majority of the replicas have measured the retention on their own clocks, which stand still while any
 * group or every gateway is down (the group logs what they have measured, so that restarts do not set it back), and
 * never past a time at which any group still has an undecided attempt, because that group will ask for the vote. A
 * commit stays for a day, and not an hour, unless its sender has said that it heard the outcome.
 *
 * <p>An id serves one transaction. The process that minted it sees to that. Any other process must first <i>adopt</i>
 * it, which is a {@code resolve} whose fences let only the adopter's attempts through (journal/decisions/store/adopting-ids.md).
 */
@NullMarked
package dev.hawser.server.store.ledger;

import org.jspecify.annotations.NullMarked;
