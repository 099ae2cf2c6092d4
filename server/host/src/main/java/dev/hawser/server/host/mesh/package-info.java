/**
 * The mesh over TCP.
 *
 * <p>A connection joins one loop of the sender to one loop of the receiver, and carries messages one way. So a message
 * is written by the thread that made it and read by the thread that uses it, and connections number by loops, not by
 * groups. A sender begins with the receiver's first loop; a message that arrives on the wrong one is passed on, and its
 * sender is told the right one. There are three exceptions, all for a leader's sake: a lane's messages go by its hub ({@code
 * Tags.routeOf}). {@code SpareConnections} dials ahead what a change of leader will need. And the second loop reads
 * all unhurried messages, in lumps ({@code Naps}). It also writes for a loop that is short of time ({@code LoopLoad}).
 */
@NullMarked
package dev.hawser.server.host.mesh;

import org.jspecify.annotations.NullMarked;
