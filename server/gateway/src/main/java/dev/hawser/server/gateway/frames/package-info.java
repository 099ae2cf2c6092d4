/** Keeps a session's view moving: when it gets a frame, what the frame holds, and how new shares join. */
@NullMarked
package dev.hawser.server.gateway.frames;

import org.jspecify.annotations.NullMarked;
