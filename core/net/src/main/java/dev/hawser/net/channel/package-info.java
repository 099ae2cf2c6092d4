/** Sockets, and the framing that turns their bytes into whole messages. Shared by clients and servers. */
@NullMarked
package dev.hawser.net.channel;

import org.jspecify.annotations.NullMarked;
