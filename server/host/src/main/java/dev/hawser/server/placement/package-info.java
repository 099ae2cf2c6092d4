/** Where replicas and leaders should be, and how each server and each leader brings that about. */
@NullMarked
package dev.hawser.server.placement;

import org.jspecify.annotations.NullMarked;
