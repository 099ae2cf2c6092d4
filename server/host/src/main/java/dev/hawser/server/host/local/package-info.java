/** What it takes to run servers and talk to them without a host: for the warm-up, and for tests. */
@NullMarked
package dev.hawser.server.host.local;

import org.jspecify.annotations.NullMarked;
