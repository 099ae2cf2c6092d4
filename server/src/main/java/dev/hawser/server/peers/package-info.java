/** How the parts of servers talk to each other: their messages, the clock that these carry, and who leads where. */
@NullMarked
package dev.hawser.server.peers;

import org.jspecify.annotations.NullMarked;
