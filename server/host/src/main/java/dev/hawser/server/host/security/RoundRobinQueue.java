package dev.hawser.server.host.security;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;

/** A queue that serves its sources in rotation, so that a source's next item waits for at most one of each other's. Any thread may use it. */
final class RoundRobinQueue<S, T> {
    /** The source that is served next comes first. */
    private final Map<S, Queue<T>> itemsBySource = new LinkedHashMap<>();

    synchronized void add(S source, T item) {
        itemsBySource.computeIfAbsent(source, unused -> new ArrayDeque<>()).add(item);
    }

    synchronized boolean isEmpty() {
        return itemsBySource.isEmpty();
    }

    /** Takes the next item, of which there must be one. */
    synchronized T remove() {
        S source = itemsBySource.keySet().iterator().next();
        Queue<T> items = itemsBySource.remove(source);
        if (items.size() > 1) {
            itemsBySource.put(source, items);
        }
        return items.remove();
    }
}
