/** What a group's leader does. All of it lives in memory for one term, and a successor starts it afresh. */
@NullMarked
package dev.hawser.server.store.leader;

import org.jspecify.annotations.NullMarked;
