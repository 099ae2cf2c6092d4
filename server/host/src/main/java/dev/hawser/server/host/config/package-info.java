/** A server's configuration: one TOML file, whose mistakes are all named before anything starts. */
@NullMarked
package dev.hawser.server.host.config;

import org.jspecify.annotations.NullMarked;
