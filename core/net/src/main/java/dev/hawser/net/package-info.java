/**
 * Loops, links and dialers over Netty: all that a client needs of the real world. The classes that servers share with
 * it are in {@code dev.hawser.net.channel}.
 */
@NullMarked
package dev.hawser.net;

import org.jspecify.annotations.NullMarked;
