/** Who a process is, and what it may do. */
@NullMarked
package dev.hawser.server.gateway.access;

import org.jspecify.annotations.NullMarked;
