/**
 * Runs a server in the real world: it reads the configuration, makes threads, sockets and files, and hands them to the
 * deterministic parts. Nothing outside this package and those below it may touch that world.
 */
@NullMarked
package dev.hawser.server.host;

import org.jspecify.annotations.NullMarked;
