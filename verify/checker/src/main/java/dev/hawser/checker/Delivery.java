package dev.hawser.checker;

import dev.hawser.checker.history.Event;
import java.util.List;

/** A call to a watcher. */
record Delivery(Observation snapshot, boolean catchUp, List<String> shares, List<Event.DeliveredCommit> commits) {}
