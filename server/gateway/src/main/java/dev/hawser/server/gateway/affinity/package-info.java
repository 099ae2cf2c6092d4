/** Decides which gateway should serve a process, so that each gateway holds few shares and has its part of the load. */
@NullMarked
package dev.hawser.server.gateway.affinity;

import org.jspecify.annotations.NullMarked;
