/**
 * Holds a record against the promises. Commits and snapshots report their times, so the judge replays the commits in
 * that order on a model of the port, and demands that every read agrees with it. Apart from that, it demands that the
 * order of conflicts does not contradict the clients' own clock.
 */
@NullMarked
package dev.hawser.audit.judge;

import org.jspecify.annotations.NullMarked;
