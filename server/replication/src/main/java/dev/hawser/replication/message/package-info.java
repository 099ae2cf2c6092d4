/** What the replicas of a group say to each other. */
@NullMarked
package dev.hawser.replication.message;

import org.jspecify.annotations.NullMarked;
