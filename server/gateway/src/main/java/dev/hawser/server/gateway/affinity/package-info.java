/**
 * Decides which gateway should serve a process, so that each gateway holds few shares and has its part of the load.
 *
 * <p>A gateway holds only the shares that its processes have open, so processes with the same shares should meet. The
 * shares, in the order of their names, are cut into equal ranges, one for each gateway. A process belongs at the
 * nearest gateway to its median share that has room: one whose load, counted in processes and their shares, is at most
 * an eighth over the mean. Stores take part only while no other gateway is ready. A process whose shares are scattered
 * goes wherever there is room.
 *
 * <p>A gateway <b>refers</b> a process that belongs elsewhere before it answers the first open, so it copies nothing in
 * vain. Later it refers a few at a time, if it is a quarter over the mean or their shares have drifted away. A process
 * moves only to an address that it was given, and once it has shares, at most once a minute. One whose shares take over
 * 256 MB is <b>dear to move</b>. It is referred only by a slow gateway or a store, and waits out a silence of a second.
 *
 * <p>A gateway that gets far less of the time than the others is <b>slow</b>. It refers all its processes at once, and they
 * follow even if they have just moved. A process that knows no gateway by its own address, as behind a load balancer, is
 * referred only for load or slowness. It dials its addresses until one of the gateways that were named welcomes it
 * (journal/decisions/gateway/slow-gateways.md).
 *
 * <p>Such a move, like that before a planned stop, has no break. The process starts its next main session beside the
 * present one, and changes over with the welcome. It trims off the entries that it has got meanwhile, as it does after
 * a shortcut's, and takes the old session's confirmations for one more round trip. That needs all its shares to be
 * current, and at most 2,048. Any other process ends the old session first. It waits while an attempt is unanswered
 * whose deadline might pass during the move, but before a planned stop only for a second, in most of which it holds new
 * attempts back (journal/bugs/a-move-throws-an-answer-away.md).
 *
 * <p>A gateway also tells each process where to go if the session is lost: back to itself, then to its neighbours, and
 * to stores last. A gateway that reaches no group keeps a process if it hears all of that process's other gateways,
 * since they are no better off. Otherwise, during an outage of the whole cluster, a process only asks the other
 * gateways whether it is over, and then returns to its own (journal/decisions/gateway/gateway-affinity.md).
 */
@NullMarked
package dev.hawser.server.gateway.affinity;

import org.jspecify.annotations.NullMarked;
