/**
 * How the parts of servers talk to each other: their messages, the clock that these carry, who leads where, and the ways
 * round a broken path.
 */
@NullMarked
package dev.hawser.server.peers;

import org.jspecify.annotations.NullMarked;
