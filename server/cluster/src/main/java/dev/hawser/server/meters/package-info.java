/** What the parts of a server measure as it happens. The host turns it into metrics. */
@NullMarked
package dev.hawser.server.meters;

import org.jspecify.annotations.NullMarked;
