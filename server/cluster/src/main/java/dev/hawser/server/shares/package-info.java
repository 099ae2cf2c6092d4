/** A share's objects with the time of each one's last write, as both stores and gateways keep them. */
@NullMarked
package dev.hawser.server.shares;

import org.jspecify.annotations.NullMarked;
