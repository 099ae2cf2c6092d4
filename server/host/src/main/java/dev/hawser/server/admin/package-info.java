/** Operators' commands, and the status of the whole cluster as one server gathers it. */
@NullMarked
package dev.hawser.server.admin;

import org.jspecify.annotations.NullMarked;
