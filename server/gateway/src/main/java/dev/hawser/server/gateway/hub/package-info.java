/**
 * Follows each group once for the whole gateway, and keeps a copy of each share in use.
 *
 * <p>All state here belongs to the hub's loop, except what lanes read without a lock: {@link
 * dev.hawser.server.gateway.hub.GroupProgress} and {@link dev.hawser.server.gateway.hub.ShareTap}. The hub publishes
 * windows first and the closed time last, and lanes read them in the opposite order. So a window always holds every
 * entry up to a closed time that was read before it.
 */
@NullMarked
package dev.hawser.server.gateway.hub;

import org.jspecify.annotations.NullMarked;
